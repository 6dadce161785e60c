<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="io.holdfast.consensus.sbe" id="2" version="5"
                   byteOrder="littleEndian">
  <!-- A later version may append fields to a message's block, and add messages. A receiver skips what it does not know. -->
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="groupSizeEncoding">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="numInGroup" primitiveType="uint16"/>
    </composite>
    <composite name="Text">
      <type name="length" primitiveType="uint8"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
    </composite>
    <!-- Precedes the payload of an entry, in memory, on the wire and on disk. -->
    <composite name="EntryHeader">
      <type name="index" primitiveType="int64"/>
      <type name="term" primitiveType="int64"/>
      <type name="timestampNs" primitiveType="int64"/>
      <type name="payloadLength" primitiveType="int32"/>
    </composite>
    <!-- Starts one write of the log, at a block boundary. The CRC-32C covers all later fields and the entries. -->
    <composite name="BatchHeader">
      <type name="checksum" primitiveType="int32"/>
      <type name="entriesLength" primitiveType="int32"/>
      <type name="logId" primitiveType="int64"/>
      <type name="position" primitiveType="int64"/>
      <type name="term" primitiveType="int64"/>
      <type name="commitIndex" primitiveType="int64"/>
      <type name="votedFor" primitiveType="int8"/>
      <type name="isReplacement" primitiveType="int8"/>
    </composite>
    <!-- Starts and ends a batch of format version 2. The CRC-32C covers the later fields; BatchHeader is version 1. -->
    <composite name="BatchDescriptor">
      <type name="checksum" primitiveType="int32"/>
      <type name="reserved" primitiveType="uint8" length="3"/>
      <type name="formatVersion" primitiveType="uint8"/>
      <type name="logId" primitiveType="int64"/>
      <type name="position" primitiveType="int64"/>
      <type name="term" primitiveType="int64"/>
      <type name="commitIndex" primitiveType="int64"/>
      <type name="votedFor" primitiveType="int8"/>
      <type name="isReplacement" primitiveType="int8"/>
      <type name="entriesLength" primitiveType="int32"/>
      <type name="entriesChecksum" primitiveType="int32"/>
      <type name="previousTerm" primitiveType="int64" description="Of the entry before the batch's first one"/>
      <type name="lastIndex" primitiveType="int64" description="The end of the log after this batch"/>
      <type name="lastTerm" primitiveType="int64"/>
    </composite>
    <set name="StatusFlags" encodingType="uint8">
      <choice name="isGated">0</choice>
      <!-- Has lost log data of unknown extent, or its whole disk, and has not caught up since. -->
      <choice name="isReplacement">1</choice>
      <!-- Has no leader, and would vote for a log that covers requiredTerm and requiredIndex: a pre-vote. -->
      <choice name="offersVote">2</choice>
      <!-- Its disk and its state machine are current enough for it to lead without delay. -->
      <choice name="isFitToLead">3</choice>
      <choice name="isSnapshotDue">4</choice>
      <choice name="isWritingSnapshot">5</choice>
      <!-- Its log has waited too long for a write or a read, so it cannot lead. -->
      <choice name="isDiskStalled">6</choice>
      <!-- An operator has stated that its disk was not restored from a backup. -->
      <choice name="isDiskConfirmed">7</choice>
    </set>
  </types>

  <!-- Sent to every member on a change and periodically. -->
  <sbe:message name="Status" id="1">
    <field name="term" id="1" type="int64"/>
    <field name="lastTerm" id="2" type="int64"/>
    <field name="lastIndex" id="3" type="int64"/>
    <field name="requiredTerm" id="4" type="int64"/>
    <field name="requiredIndex" id="5" type="int64"/>
    <field name="appliedIndex" id="6" type="int64"/>
    <field name="clientCount" id="7" type="int32"/>
    <field name="leaderIndex" id="8" type="int8"/>
    <field name="heardMembers" id="9" type="uint8" description="One bit per member whose Status arrived recently"/>
    <field name="flags" id="10" type="StatusFlags"/>
    <field name="linkEpoch" id="11" type="int32" description="Rises whenever the sender opens a link to a member"/>
    <field name="durableTerm" id="12" type="int64" sinceVersion="2"/>
    <field name="durableIndex" id="13" type="int64" sinceVersion="2" description="It has acknowledged no later entry"/>
    <field name="clockTimeNs" id="14" type="int64" sinceVersion="2" description="The sender's wall clock"/>
    <field name="agreedTimeNs" id="15" type="int64" sinceVersion="2" description="0 if the sender hears no majority"/>
    <field name="isFenceTerm" id="16" type="uint8" sinceVersion="3" description="1 if a fence began the term, not an election"/>
    <field name="snapshotIndex" id="17" type="int64" sinceVersion="3"/>
    <field name="hasUnrecordedLoss" id="30" type="uint8" sinceVersion="3" description="1 from a forced recovery until a leader has committed an entry"/>
    <field name="forceCommandId" id="31" type="int64" sinceVersion="4" description="Positive: names the command that forced the recovery"/>
    <field name="stepStartTimeNs" id="50" type="int64" sinceVersion="5"/>
    <field name="stepEndTimeNs" id="51" type="int64" sinceVersion="5" description="Positive: a step of the agreed time that the log may lack"/>
  </sbe:message>

  <!-- Entries fill the rest of the message. Without any it is a heartbeat. -->
  <sbe:message name="Append" id="2">
    <field name="term" id="1" type="int64"/>
    <field name="previousIndex" id="2" type="int64"/>
    <field name="previousTerm" id="3" type="int64"/>
    <field name="commitIndex" id="4" type="int64"/>
    <field name="baseIndex" id="5" type="int64" description="The leader holds only the entries after this one"/>
    <field name="lastIndex" id="6" type="int64"/>
    <field name="streamId" id="7" type="int32" description="Changes whenever the leader repositions this follower"/>
    <field name="load" id="8" type="uint8" sinceVersion="3"
           description="0 idle, 1 busy, 2 high. A higher load promises the next Append sooner."/>
    <field name="confirmableIndex" id="9" type="int64" sinceVersion="5" description="No stale disk can lose the entries up to it"/>
    <field name="isCommitWaiting" id="10" type="uint8" sinceVersion="5" description="1 if no quorum can commit until a follower has caught up"/>
  </sbe:message>

  <sbe:message name="AppendAccepted" id="3">
    <field name="term" id="1" type="int64"/>
    <field name="durableIndex" id="2" type="int64"/>
    <field name="streamId" id="3" type="int32"/>
    <field name="linkEpoch" id="4" type="int32"/>
  </sbe:message>

  <sbe:message name="AppendRejected" id="4">
    <field name="term" id="1" type="int64"/>
    <field name="hintIndex" id="2" type="int64" description="The previousIndex to try next"/>
    <field name="streamId" id="3" type="int32"/>
  </sbe:message>

  <sbe:message name="VoteRequest" id="5">
    <field name="term" id="1" type="int64"/>
    <field name="lastTerm" id="2" type="int64"/>
    <field name="lastIndex" id="3" type="int64"/>
    <field name="linkEpoch" id="4" type="int32" description="The receiver's, as known when the campaign started"/>
  </sbe:message>

  <sbe:message name="VoteGranted" id="6">
    <field name="term" id="1" type="int64"/>
  </sbe:message>

  <!-- Asks a follower to start an election at once, if its log ends at lastIndex. -->
  <sbe:message name="Handover" id="7">
    <field name="term" id="1" type="int64"/>
    <field name="lastIndex" id="2" type="int64"/>
  </sbe:message>

  <sbe:message name="SnapshotRequest" id="8">
    <field name="transferId" id="1" type="int64"/>
    <field name="minIndex" id="2" type="int64"/>
  </sbe:message>

  <!-- A Manifest message fills the rest. -->
  <sbe:message name="SnapshotOffer" id="9">
    <field name="term" id="1" type="int64"/>
    <field name="transferId" id="2" type="int64"/>
  </sbe:message>

  <!-- Answers a SnapshotRequest or a ChunkRequest that the member cannot serve. -->
  <sbe:message name="SnapshotRefusal" id="10">
    <field name="transferId" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="ChunkRequest" id="11">
    <field name="transferId" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
    <field name="extentIndex" id="3" type="int32"/>
    <field name="length" id="4" type="int32"/>
  </sbe:message>

  <!-- The bytes fill the rest. Chunks arrive in the order of their requests. -->
  <sbe:message name="Chunk" id="12">
    <field name="transferId" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
    <field name="extentIndex" id="3" type="int32"/>
    <field name="checksum" id="4" type="int32"/>
  </sbe:message>

  <!-- Asks for the entry (lastIndex, term) and those of the same term before it. With firstIndex > lastIndex it asks only
       whether the member's state covers lastIndex. -->
  <sbe:message name="RepairRequest" id="15">
    <field name="requestId" id="1" type="int64"/>
    <field name="firstIndex" id="2" type="int64"/>
    <field name="lastIndex" id="3" type="int64"/>
    <field name="term" id="4" type="int64"/>
  </sbe:message>

  <!-- Entries that end at the request's lastIndex fill the rest. -->
  <sbe:message name="RepairResponse" id="16">
    <field name="requestId" id="1" type="int64"/>
    <field name="previousTerm" id="2" type="int64"/>
    <field name="result" id="3" type="uint8"/>
  </sbe:message>

  <!-- Times the round trip between two members, and tells what the sender's leadership would cost an order. -->
  <sbe:message name="Probe" id="17" sinceVersion="3">
    <field name="requestTimeNs" id="1" type="int64" description="The requester's monotonic clock, which a reply echoes"/>
    <field name="gatewayDelayNs" id="2" type="int64"/>
    <field name="majorityDelayNs" id="3" type="int64"/>
    <field name="diskDelayNs" id="4" type="int64"/>
    <field name="applyDelayNs" id="5" type="int64"/>
    <field name="jitterNs" id="6" type="int64" description="The sender's quantile of the gaps between a leader's messages"/>
    <field name="backoffNs" id="7" type="int64" description="The time until the handover margin has decayed"/>
    <field name="successorIndex" id="8" type="int8" description="From a leader, the member that wins a tie in an election"/>
    <field name="reachedMemberCount" id="9" type="uint8" description="Members that the sender hears and that hear it"/>
    <field name="isReply" id="10" type="uint8"/>
    <field name="catchUpBacklogNs" id="11" type="int64" sinceVersion="5"
           description="For how long the margin stays raised because commits have waited for a catch-up"/>
    <field name="utilizationPercent" id="12" type="int8" sinceVersion="5"
           description="The recent part of the time in which the state machine had an entry to apply"/>
  </sbe:message>

  <!-- A learner asks a voter for the confirmable entries after previousIndex, or with -1 for no more. -->
  <sbe:message name="LearnerSubscription" id="30" sinceVersion="5">
    <field name="previousIndex" id="1" type="int64"/>
  </sbe:message>

  <!-- From a learner to each voter, periodically. -->
  <sbe:message name="LearnerProbe" id="32" sinceVersion="5">
    <field name="probeTimeNs" id="1" type="int64" description="The learner's monotonic clock"/>
  </sbe:message>

  <!-- Answers a LearnerProbe. To a subscriber it also carries the entries, which fill the rest. -->
  <sbe:message name="LearnerUpdate" id="31" sinceVersion="5">
    <field name="confirmableIndex" id="1" type="int64" description="The last entry that the sender may pass on"/>
    <field name="confirmableTerm" id="2" type="int64"/>
    <field name="leaderConfirmableIndex" id="3" type="int64" description="-1 unless the sender leads or follows a leader"/>
    <field name="baseIndex" id="4" type="int64" description="The sender holds only the entries after this one"/>
    <field name="previousTerm" id="5" type="int64" description="Of the entry before the first one of this message"/>
    <field name="rank" id="6" type="uint8" description="A learner prefers a low one: 2 for the leader, 1 for its successor, else 0"/>
    <field name="probeTimeNs" id="7" type="int64"
           description="Of the latest LearnerProbe on this link, less the age that leaderConfirmableIndex had at its arrival, or the minimum"/>
  </sbe:message>

  <!-- One write of the log, without a message header. Further entries follow the first one's payload. -->
  <sbe:message name="Batch" id="19">
    <field name="header" id="1" type="BatchHeader"/>
    <field name="firstEntry" id="2" type="EntryHeader"/>
  </sbe:message>

  <!-- A batch of format version 2. The codec of a composite is generated only if a message uses it. -->
  <sbe:message name="DescribedBatch" id="18">
    <field name="descriptor" id="1" type="BatchDescriptor"/>
    <field name="firstEntry" id="2" type="EntryHeader"/>
  </sbe:message>

  <sbe:message name="Manifest" id="20">
    <field name="index" id="1" type="int64"/>
    <field name="term" id="2" type="int64"/>
    <field name="timestampNs" id="3" type="int64"/>
    <group name="extents" id="4">
      <field name="length" id="5" type="int64"/>
      <data name="path" id="6" type="Text"/>
    </group>
  </sbe:message>

  <!-- The checkpoint file holds a CRC-32C, this message and a Manifest message. -->
  <sbe:message name="Checkpoint" id="21">
    <field name="logId" id="1" type="int64"/>
    <field name="startPosition" id="2" type="int64"/>
    <field name="baseIndex" id="3" type="int64"/>
    <field name="baseTerm" id="4" type="int64"/>
    <field name="transferId" id="5" type="int64"/>
    <field name="term" id="6" type="int64"/>
    <field name="segmentBytes" id="7" type="int32"/>
    <field name="votedFor" id="8" type="int8"/>
    <field name="isReplacement" id="9" type="int8"/>
  </sbe:message>
</sbe:messageSchema>
