# A venue from the release archive alone

A model that had read none of the source followed "Deployment" and the broker's guide, with only the archive of b91df8d7. **Every step worked as written.**

| step | result |
| --- | --- |
| Links | All 506 links of the archive's pages lead to a file and a heading in it. Ten lines of the performance and simulation pages name a journal file as plain text. |
| Deployment | Three matchers and two gateways, each with its own loopback address and only the files that step 3 gives it. `status` and `sessions add` answered as described. |
| QuickFIX/J 2.3.1 | The guide's three files, four jars and command, on JDK 17. Its dictionary rejected no message. |
| The session's gateway is killed | The engine was logged on at the backup after 2.7 s, and filled the gap by itself. |
| The session's gateway is paused | It was logged on at the other gateway after 8.8 s. Its seven unread orders were resent, and each was rejected. |
| The book | `holdfast book` had exactly the 32 acknowledged orders. |

Not tried: `useradd`, the paths under `/opt`, `/etc` and `/var`, and the systemd units, because the machine was shared and had no systemd. The nodes ran by the units' `ExecStart` commands.
