package io.holdfast.testbed.chaos;

import java.util.Locale;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The kinds of episodes. Each begins and ends with every node serving, which bounds the disks lost at a time. */
@SuppressWarnings("ImmutableEnumChecker")
enum Episode {
    LEADER(EpisodeScript::failLeader),
    FOLLOWERS(EpisodeScript::failFollowers),
    TRANSFER(EpisodeScript::transferLeadership),
    ELECTION(EpisodeScript::failDuringElection),
    GATEWAY(EpisodeScript::failGateway),
    GATEWAY_IN_ELECTION(EpisodeScript::failGatewayDuringElection),
    MAJORITY(EpisodeScript::loseMajority),
    ALL_NODES(EpisodeScript::killAllNodes),
    SNAPSHOT(EpisodeScript::failDuringSnapshot),
    PARTITION(EpisodeScript::partitionLeader),
    CORRUPTION(EpisodeScript::corruptAllMatchers),
    HUNG_DISK(EpisodeScript::hangDisk),
    IO_ERROR(EpisodeScript::failDisk),
    CORRUPT_FRAMES(EpisodeScript::corruptFrames),
    CLOCK(EpisodeScript::shiftClock),
    UPGRADE(EpisodeScript::upgradeNodes),
    LEARNER(EpisodeScript::failLearner);

    private final Consumer<EpisodeScript> script;

    Episode(Consumer<EpisodeScript> script) {
        this.script = script;
    }

    void runEpisode(FaultInjector injector, RandomGenerator random) {
        injector.beginEpisode(toString());
        script.accept(new EpisodeScript(injector, random));
        injector.endEpisode();
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
