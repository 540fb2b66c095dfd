# Bug notes

Each note has a bug's symptom, cause and fix, and any attempts that failed. The [known issues](../../README.md#known-issues) list those that are open, and the [journal](../README.md) has the design decisions.

## Rounds and lanes

- [A request that was answered BUSY became final](busy-request-applied.md)
- [A request that changed in its slot was applied as changed](changed-request-is-applied.md)
- [One stray store turned an applied order into BUSY](changed-slot-gives-wrong-response.md)
- [A garbage collection during a fault on a lane file ends the sequencer (open)](collection-during-lane-fault.md)
- [A stray store of 0 and a plain number into a slot turned an applied order into BUSY](erased-response-beside-plain-step.md)
- [Writes to one lane's files made every other lane lose fills](lane-writes-drop-other-lanes-fills.md)
- [Late answers, and revocations without a crash (open)](missed-bounds-and-stalls.md)
- [Some responses took milliseconds, and thousands a run were late for no known reason](responses-of-milliseconds.md)
- [A preempted compiler stalls the callers of a method (open)](preempted-compiler-stalls-callers.md)
- [A slack above 2.097 ms was dropped](slack-above-2ms-ignored.md)
- [A preempted round applied a request after its slack](slack-ends-during-preemption.md)
- [A lane's user could stall every lane's rounds for ever, by damaging its files slowly](slow-damage-stalls-rounds.md)

## Book and controls

- [The completion of a close went to firm 0](close-completion-goes-to-firm-0.md)
- [Statuses that waited in a socket set the step times back](delayed-statuses-set-step-times-back.md)
- [The price band permitted any fall](price-band-permits-any-fall.md)
- [One lane's registration changes used up the other firms' request rates](rate-tokens-drained.md)
- [A row with a thousands separator and an omitted cell was read with shifted values](shifted-cells-in-complete-row.md)
- [`replay` read an unquoted `1,500.0` as 1](split-decimal-read-as-first-digits.md)
- [A step's time could precede its request](step-time-precedes-its-request.md)
- [A venue of release 0.1.0 had no limits after an upgrade](upgraded-venue-has-no-limits.md)
- [Step times follow a clock that all hosts have wrong (open)](wrong-clock-of-all-hosts.md)
- [A resumed gateway executed the orders of an abandoned Logon](abandoned-logon-executes-order-twice.md)
- [A stale move followed a reset of the price band](stale-band-move-after-reset.md)
- [A standby on one CPU slowed the open](open-is-slower-than-in-0-6-0.md)
- [One pause in a steady load made the next maintenance a lump](maintenance-in-lumps-after-a-pause.md)

## Replication and elections

- [A replica took the gap in a peer's log for a prune](snapshot-of-an-incomplete-peer.md)
- [Admission stayed open while the encoder or the replication thread stalled](admission-ignores-stalled-threads.md)
- [A replica reported an earlier restore's epoch start as final](adopted-epoch-start-of-earlier-restore.md)
- [A replica with a blocked flush prevented the election that two restarted ones need](blocked-flush-prevents-election.md)
- [A replica never caught up from a peer that was slower than the log](catch-up-keeps-slow-peer.md)
- [An election waited for a hung replica although a healthy quorum had returned](election-waits-for-hung-replica.md)
- [An epoch's first window overran a slow quorum](first-window-overruns-quorum.md)
- [A forced election made a revoked order final](forced-election-finalizes-revoked-order.md)
- [A forced election never completed on logs that were damaged before their snapshots](forced-election-never-completes.md)
- [The runbook for three lost disks ended in an unavailable cluster](forced-election-runbook-stuck.md)
- [A forced election did not wait for the surviving disks](forced-election-skips-surviving-disks.md)
- [A forced election gave up its epoch while the empty replicas caught up](forced-election-times-out-during-catch-up.md)
- [A read stall made a forced election truncate the surviving logs](forced-election-truncates-after-read-stall.md)
- [`--keep-through-step` erased readable steps before its step](forced-election-cuts-at-earlier-damage.md)
- [A forced election looped if no pruned log had an intact snapshot](forced-election-loops-without-snapshots.md)
- [A forced sequencer that was killed before its report never named the last step](restarted-forced-sequencer-reports-no-loss.md)
- [A running replica served the steps that a forced election had given up](abandoned-steps-stay-in-replica-book.md)
- [A handover revoked a long order](handover-revokes-long-order.md)
- [A killed replica could lose its host record](host-record-torn-by-kill.md)
- [With a long election timeout, a reader of a stalled replica stayed current for seconds](idle-replica-detects-lag-late.md)
- [The restart of an idle gateway took the lead from the only trading client](idle-restart-takes-lead.md)
- [A damaged replica whose votes always lagged was never repaired](lagging-replica-never-repaired.md)
- [Four directories from before a restore elected beside a restored one](old-directories-elect-after-restore.md)
- [A running replica of an earlier restore blocked every control command](old-replica-stays-synced.md)
- [A replica emptied itself on an outdated repair request](outdated-repair-request.md)
- [One paused replica delayed FIX answers by over a second](paused-replica-delays-all-answers.md)
- [Directories that were formatted again started a new log while a survivor was late](reformatted-directories-elect.md)
- [A flood on refused connections stalled the other firms](refused-connections-stall-others.md)
- [The sequencer ordered one of its three voters to discard its log](repair-counts-lagging-replica.md)
- [A repair request stayed valid for twice its timeout](repair-request-outlives-its-timeout.md)
- [A replica under repair made a client report a history divergence](repair-sends-records-without-epochs.md)
- [A repeated forced election started an empty log beside the surviving disk](repeated-forced-election-drops-survivor.md)
- [A replaced sequencer host that returned disconnected its replacement without end](replaced-sequencer-host-returns.md)
- [A replaced sequencer host that had returned kept the lead without any client](returned-host-keeps-lead.md)
- [A rolling change of the election timeout caused continuous elections](rolling-timeout-change-revokes.md)
- [With flushes of over ten election timeouts, no failover completed](slow-flushes-prevent-election.md)
- [Replicas that needed a snapshot never got one while a peer was silent](snapshot-catch-up-livelock.md)
- [A replica stayed synced but never voted again, after a join on an abandoned connection](stale-join-steals-binding.md)
- [Starved processes made a standby depose a running sequencer](stalled-replicas-depose-sequencer.md)
- [A standby downloaded a second snapshot, or kept a won epoch, while it loaded one](standby-acts-while-snapshot-loads.md)
- [A standby fell ever further behind the only replica with a slow link](standby-lag-grows-on-slow-source.md)
- [A standby on a link of low bandwidth fetched the same blocks again and again](standby-refetches-on-slow-link.md)
- [A lagging standby resigned in favor of the leader that had been killed](standby-resigns-for-killed-leader.md)
- [A standby got no snapshot from slow disks while the venue traded](standby-snapshot-on-slow-disks-under-load.md)
- [One replica with a hung disk kept a restarted standby without a book](standby-waits-for-hung-disk.md)
- [A restarted sequencer waited for a snapshot that never came](standby-waits-for-snapshot.md)
- [A restarted replica truncated blocks that its files record as final](survivor-truncates-stored-final-steps.md)
- [Two disks of an earlier restore brought its lost steps back](two-disks-of-an-earlier-restore.md)
- [Two empty replicas and one process restart stopped the venue](two-empty-one-restart-no-election.md)
- [Two rolled-back disks and a late host lost final steps](two-rollbacks-lose-final-step.md)
- [Two replicas that returned to their old hosts lost final steps](two-stale-host-records.md)
- [A waiting sequencer named a disk of another restore only after its back-off](wait-cause-logged-late.md)
- [A standby exits beside two disks from before a restore](standby-exits-beside-two-old-disks.md)

## Storage, archives and backups

- [A copy of an archive that lacked files read as whole](archive-copy-lacks-last-files.md)
- [A copy of an archive needed the start of an epoch](archive-copy-needs-epoch-start.md)
- [A copy of an archive selected a lost history](archive-copy-selects-lost-history.md)
- [One replica's archive ended before the steps that a replacement or a backup starts with](archive-ends-before-peers-snapshot.md)
- [Archived files that were put back needed every later file](archive-put-back-unreadable.md)
- [Reading an archive took time quadratic in its file count](archive-read-is-quadratic.md)
- [`backup` counted a rolled-back replica as one that never had a step](backup-counts-rolled-back-peer.md)
- [`backup` replaced an unrelated file named `manifest`](backup-deletes-unrelated-manifest.md)
- [`backup` of a conflicting replica brought a lost history back](backup-of-conflicting-replica.md)
- [`backup` exited with 0 for a replica that had not caught up](backup-of-lagging-replica.md)
- [`backup` of a stopped cluster exited with 0 without the last final steps](backup-of-stopped-cluster.md)
- [With a long election timeout, a backup omitted final steps](backup-omits-final-steps-long-timeout.md)
- [Every user could read a backup in an existing directory](backup-readable-by-all-users.md)
- [A cut within a crashed replica's last second was not detected](cut-in-last-second-undetected.md)
- [`restore` accepted a directory whose last segment was cut](cut-segment-restored-without-error.md)
- [A forced election dropped final steps behind two damaged blocks of one group](damage-hides-rest-of-group.md)
- [A damaged group without blocks made `backup` and `restore` refuse a readable log](damaged-empty-group-blocks-restore.md)
- [Damage to a final epoch start or to the last final block made a replica empty](damaged-epoch-start-empties-replica.md)
- [A flipped bit in the last flush group of two replicas lost a final step](damaged-last-group-taken-for-torn.md)
- [A copy of a busy day's archive did not show its last steps as final](dense-archive-lacks-finality.md)
- [A new segment that was emptied before the metadata named it read as a spare](emptied-new-segment-undetected.md)
- [A complete export exited with 2 if a prune ran meanwhile](export-fails-after-prune.md)
- [One rejected `reduce` made every later export impossible to replay](export-with-rejected-reduce.md)
- [An export without its `result` column replayed to other events](export-without-results.md)
- [A failed close of an archived file ended the replica](failed-close-of-an-archived-file.md)
- [A failed restore could not be repeated](failed-restore-cannot-be-repeated.md)
- [One failed transfer made a replacement install a newer snapshot, and two failing peers prevented any](failed-transfer-selects-newer-snapshot.md)
- [The first `prune` failed on a full disk](first-prune-fails-on-full-disk.md)
- [After an outage of its peers, a replacement installed the first snapshot that was offered](first-snapshot-after-peer-outage.md)
- [The first steps of a pruned log need the archive](first-steps-of-a-pruned-log-need-the-archive.md)
- [A full archive file system stopped the compaction of the log](full-archive-stops-compaction.md)
- [A hung archive stopped certificates, snapshots and compaction](hung-archive-blocks-live-work.md)
- [A hung close of an archived file blocked replays of the log](hung-close-of-an-archived-file.md)
- [SIGTERM does not end a replica whose prune hangs](hung-prune-blocks-shutdown.md)
- [`prune` archived a damaged segment, which `inspect` then did not see](inspect-ignores-archive.md)
- [`inspect` called a directory intact while its archive's file system had failed](inspect-ignores-failed-archive.md)
- [`inspect` of a replica ignored the lists in its archive](inspect-ignores-ranges-of-a-replica.md)
- [`inspect` called a copy of an archive intact that lacked a middle day](inspect-passes-archive-copy-with-gap.md)
- [`inspect` called a backup intact that `restore` refused](inspect-passes-broken-backup.md)
- [`inspect` called an intact copy of an old archive damaged](inspect-refuses-old-archive-copy.md)
- [A repair could delete the snapshot that it installed](installed-snapshot-is-thinned.md)
- [After a restore, the only replica with the first steps looked like a disk of an earlier restore](last-copy-after-restore.md)
- [A lost start of the log was not repaired, and a prune hid it](lost-start-not-repaired.md)
- [The gateway did not notice the loss of a step that it had reported](lost-steps-undetected.md)
- [A gap hid all older archived segments](missed-prune-hides-archive.md)
- [A log without its newest segment read as intact](missing-newest-segment-undetected.md)
- [A log without its oldest segment read as pruned](missing-oldest-segment-undetected.md)
- [`trades --directory` and `export` failed beside a `prune`](offline-read-fails-beside-prune.md)
- [Offline reads exited with 0 on files that had lost their end](offline-read-ignores-lost-end.md)
- [`trades --directory` lost its first snapshot to a concurrent `prune`](offline-read-loses-pruned-snapshot.md)
- [Offline reads loaded a snapshot of a lost history](offline-read-uses-lost-snapshot.md)
- [One flipped bit in an old block on each of three replicas stopped the venue](old-damage-on-three-replicas-stops-cluster.md)
- [Two replicas with damage in blocks that were not final stopped the cluster after a power loss](damaged-replicas-count-as-wiped.md)
- [A snapshot of an earlier restore's first block made its replica exit at each start](old-snapshot-without-steps-stops-replica.md)
- [One unreachable replica hid that the steps were in no archive](one-replica-down-hides-removed-archive.md)
- [After an orderly stop under load, no replica knew that the last steps are final](orderly-stop-omits-final-steps.md)
- [No bug: a plain copy of a running replica can read as damaged](plain-copy-of-running-replica.md)
- [A full disk and then a power loss made a replica empty](rewritten-first-group.md)
- [The thread that limits real-time threads could not preempt them](real-time-limit-cannot-preempt.md)
- [One power loss lost final steps on disks with a 16 KiB write unit](power-loss-with-16k-write-unit.md)
- [A power loss lost flushed blocks on disks with a write unit above 16 KiB](power-loss-with-larger-write-unit.md)
- [`prune` ended every replica whose archive was on another file system](prune-ends-all-replicas.md)
- [A long `prune` could end the archives before a peer's oldest snapshot](prune-misses-snapshots-taken-meanwhile.md)
- [A replica trusted archived copies that the operator had removed](prune-skips-removed-copies.md)
- [`prune` ended a replica that completed a snapshot meanwhile](prune-snapshot-race-exits-replica.md)
- [Deleting an archive's oldest names could make it read as damaged](range-sorts-after-its-snapshot.md)
- [A replaced replica reused the names of archived segments](replaced-replica-reuses-archive-names.md)
- [Replacements skipped steps that another peer still had](replacement-takes-next-peers-snapshot.md)
- [Replacing each replica in turn lost the steps since the last prune](replacements-lose-unarchived-steps.md)
- [`restore` as root left directories that the service's user could not open](restore-as-root-blocks-start.md)
- [A restore of a 0.1.0 directory made a REVOKED order final](restore-finalizes-revoked-tail.md)
- [`restore` from a crashed replica's directory dropped a FINAL step](restore-omits-final-block.md)
- [One start after a restore made `restore` refuse a recovered directory](restore-refuses-conflicting-directory.md)
- [`restore` named a step for a directory under repair, and then refused it](restore-refuses-directory-under-repair.md)
- [One wrong read made `restore` drop final steps](restore-trusts-second-read.md)
- [A second start discarded a log whose damage the first had deferred](second-start-discards-damaged-log.md)
- [Two replicas with one archive used the same temporary name for a `.range` file](shared-archive-range-name.md)
- [Replicas that shared an archive used the same temporary name](shared-archive-temporary-name.md)
- [`backup` and `restore` refused a directory after a full disk](skipped-spare-blocks-restore.md)
- [A sequencer never got a book if reading the snapshot took over 320 election timeouts](slow-snapshot-read-prevents-recovery.md)
- [`snapshot` blamed the disks of healthy replicas](snapshot-blames-healthy-disks.md)
- [One wrong bit in one read of a snapshot gave a wrong book](snapshot-read-unverified.md)
- [`snapshot` on an idle venue reported a damaged snapshot as its result](snapshot-succeeds-with-damaged-file.md)
- [`trades --directory` omitted final trades of a backup](trades-of-backup-omits-final-steps.md)
- [An archive that could not be read counted as empty](unreadable-archive-reads-as-empty.md)
- [A restore of a just upgraded 0.1.0 directory omitted its steps](upgraded-replica-backup-restores-nothing.md)
- [A directory with the archives of two clusters gave the later one's trades](archive-copy-mixes-two-clusters.md)
- [An archive outage was reported as permanent](archive-outage-is-permanent.md)
- [The directories of moved replicas completed the quorum of a backup](backup-counts-moved-directories.md)
- [Files without metadata hid the evidence of lost steps](interrupted-backup-reads-as-complete.md)
- [A lagging peer counted as a complete copy, and lost steps as pruned](lagging-peer-counts-as-complete.md)
- [A repair discarded the only intact copy of a block](repair-discards-only-intact-copy.md)
- [A kill at the end of a backfill of a pruned log looked like damage](kill-after-backfill-of-pruned-log.md)
- [Replacing the replicas dropped every pruned step](replacement-drops-archive.md)
- [Replacements dropped the steps between an old prune and its snapshot](replacement-drops-steps-after-old-prune.md)
- [A snapshot of a deep book delayed the feed and FIX for 30 s](snapshot-stalls-feed.md)
- [A firm's label became a formula or a terminal command](trades-csv-runs-firm-formula.md)
- [`trades --directory` printed a revoked trade as final](trades-directory-prints-revoked-trade.md)
- [`trades --directory` printed `?` for letters outside ASCII](trades-directory-replaces-non-ascii.md)
- [`trades` booked a fill to the old Account after a reduction](trades-keep-account-after-reduction.md)
- [`trades` lost labels that the log still had](trades-lookback-overshoots-archive.md)
- [`trades` omitted the labels of a firm that had used a large id](trades-omit-label-of-large-id.md)
- [`trades` needs old steps for a lane client that once used FIX (open)](trades-need-steps-of-former-fix-firm.md)
- [`trades` could omit the label of an imported order](trades-omit-label-of-imported-order.md)
- [`trades` lacked the Account of a repriced overnight order](trades-omits-account-of-overnight-order.md)
- [The runbook never reached the second of two lost disks](two-replacements-wait-for-each-other.md)
- [A damaged oldest snapshot blocked the backup, and a damaged only one cost the vote](damaged-old-snapshot-blocks-backup.md)
- [`backup` counted a backfilling directory as empty](backup-counts-backfilling-as-empty.md)
- [A sequencer that restarts in an overload gets only old snapshots (open)](restart-in-overload-gets-old-snapshots.md)
- [A backfilled replica had no snapshot among its old steps](backfilled-replica-lacks-snapshots.md)
- [Release 0.6.0 called an intact snapshot of version 2 invalid](old-release-calls-snapshot-invalid.md)
- [A running replica neither repaired nor reported a snapshot that it had found damaged](detected-snapshot-damage-stays.md)
- [`backup` found a damaged file, and the replica did not repair it](backup-does-not-report-damage.md)
- [`prune` succeeds although a replaced replica's archive lacks the earlier steps (open)](prune-succeeds-with-unfetched-archive.md)
- [A read of a deleted segment stopped a replica](read-of-deleted-segment-stops-replica.md)
- [Damage in a final block emptied a replica if its flush group ended with a block that was not final](final-damage-in-a-mixed-group-empties-replica.md)
- [A restart ended the copy of the snapshots among backfilled blocks](snapshot-backfill-does-not-resume.md)
- [A start erased the last copies of readable final blocks](start-erases-readable-final-blocks.md)

## Feed

- [A reader of a replica that was cut off stayed current for a whole election timeout](cut-off-replica-stays-current.md)
- [A reader kept a feed link whose delay grew](delayed-feed-link-keeps-reader.md)
- [A `DepthBook` missed a restore before its first poll](depth-book-misses-early-restore.md)
- [Closing a `DepthBook` in its listener made `poll` throw](depth-close-in-listener.md)
- [`DepthBook` dropped levels after its listener threw](depth-listener-exception-drops-levels.md)
- [`leaveReplica` in a callback delivered that record twice](feed-client-call-in-callback.md)
- [Idle feed connections ended a replica](feed-connections-crash-replica.md)
- [After a restore, a `FeedClient` that was behind was told to skip steps](feed-divergence-resume-skips.md)
- [Feed handshakes blocked the gateway's lane thread](feed-handshakes-block-lane-thread.md)
- [`FeedClient` skipped records after a listener threw](feed-listener-exception-skips-records.md)
- [A `FeedClient` missed a restore of the last steps that it delivered](feed-misses-restore-before-finality.md)
- [A new subscriber took an abandoned history from a replica that had missed a restore](subscriber-reads-former-replica-after-restore.md)
- [A feed reader that polled rarely never connected](feed-slow-poll-never-connects.md)
- [A feed reader stayed on a partitioned or slow replica](feed-stays-on-partitioned-replica.md)
- [Replicas signed a fill of a firm that does not exist](fill-certificate-hidden-firm.md)
- [`isCurrent()` was true for a stale book](is-current-while-behind.md)
- [A resume point with over 4,096 epochs could miss a restore](long-history-misses-restore.md)
- [A pruned step got no certificate](no-certificate-after-prune.md)
- [A venue whose links kept its finality bound served no feed](no-feed-within-finality-bound.md)
- [`isCurrent()` stayed false for a reader with one large read in each poll](paced-feed-never-current.md)
- [Queries answered from a replica that was cut off](queries-answer-from-cut-off-replica.md)
- [Just after a sequencer stalled, `trades` omitted final trades and exited with 0](query-confirmed-by-stalled-sequencer.md)
- [A gateway's changes of replica restarted its replay](replica-changes-restart-replay.md)
- [A reader was current on a replica that was cut off with its sequencer, or had just returned](replica-confirms-stale-position.md)
- [A gateway that restarted without its feeds kept the orders of disconnected firms alive](restart-without-feed-keeps-orders.md)
- [A replica that resumed from a pause confirmed its old feed position](resumed-replica-confirms-stale-position.md)
- [A client with over 4,096 epochs since a restore got no error after a second restore](second-restore-before-known-epochs.md)
- [A verifier with only a feed missed a second restore after 4,096 epochs](second-restore-with-only-a-feed.md)
- [A feed reader stayed on a replica with a slow disk, and called its old state current](slow-disk-feed-stays-current.md)
- [A feed reader stayed behind a slow link](slow-link-keeps-its-reader.md)
- [A reader was current on a replica whose replication link was slow](slow-replication-link-stays-current.md)
- [A `FeedClient` that subscribed at a stored step missed an earlier restore](stored-feed-position-misses-restore.md)
- [A synced replica never got the last blocks of an idle log](stream-behind-its-replica.md)
- [A pause during a query blocked later queries for three times as long](pause-during-query-blocks-certificates.md)
- [Slow readers of old steps starved a recent subscription](slow-readers-starve-replay.md)
- [A connection that sent queries back to back stayed at its former shard](querying-connection-never-moves-shard.md)

## Clients

- [A bare resume step hid a restore](bare-resume-step-misses-restore.md)
- [A bare resume step beyond a new state file hid a restore](bare-step-ahead-of-state.md)
- [After a client with cancel on disconnect had gone, a C client of that firm got only BUSY](c-client-busy-for-ever.md)
- [The C example took a damaged slot for BUSY](c-example-ignores-damaged-slot.md)
- [The C example did not compile with GCC 14](c-example-missing-header.md)
- [A submitted cancel waited behind an order that cancel on disconnect refused](cancel-waits-for-blocked-order.md)
- [A client in another time namespace got only BUSY](client-in-other-time-namespace.md)
- [The rule for repeated reports made a firm drop the outcome of a notice](final-notice-ignored-after-reset.md)
- [A slow disk under the checkpoint could trigger cancel on disconnect in `TradingSession.open`](first-checkpoint-blocks-heartbeats.md)
- [Another program's sale was reported as a purchase of a pending FIX order](foreign-fill-on-busy-order.md)
- [A later FIX Logon of a firm with many binary orders canceled other firms' orders](second-logon-blocks-session-thread.md)
- [A gateway of release 0.6.0 kept serving after `upgrade finish`](old-gateway-serves-after-finish.md)
- [After a reset of ids, a FIX report had the price and fills of an earlier order](foreign-order-survives-id-reset.md)
- [A restarted client took another program's result for its own](foreign-slot-taken-as-own.md)
- [`getIncarnation` threw for a first response after a failover](incarnation-of-first-response.md)
- [A client without its state file was not told of revocations](lost-state-file-hides-revocations.md)
- [The example market maker repeated a rejected quote without end](market-maker-repeats-rejected-quote.md)
- [Open results got no delay notice on a host with a lower uptime](no-delay-notice-after-move.md)
- [A result that waited behind its events got no delay notice](no-delay-notice-behind-events.md)
- [A crash just before `onFinal` left the result without a notice](no-notice-after-crash-before-callback.md)
- [Open: the 0.4.0 library reports damage for requests that the present one left unanswered](old-library-reports-false-damage.md)
- [The finality bound ran from `stage`, not from `publishNow`](publish-now-early-delay-notice.md)
- [Recovery matched a sale with a logged purchase](recovery-ignores-side.md)
- [One refused resume step made the state file forget a restore](refused-resume-forgets-restore.md)
- [Suspected bugs of the clients that tests refuted](refuted-client-leads.md)
- [A resume gave an earlier client's revoked results no callback](resume-drops-open-results.md)
- [A client that resumed on a host without a sequencer got no fills](resume-without-local-sequencer.md)
- [A submitted cancel could be BUSY after each delay of its back-off](retried-cancel-is-always-cold.md)
- [A detached lane counted 2^24 requests as BUSY](revoke-counts-phantom-busy.md)
- [A first client that ran as root could lock the venue's user out of its lane](root-client-creates-lane-lock.md)
- [A state file that root created was closed to the lane directory's owner](root-client-creates-state-file.md)
- [Root's client locked the owner out of a state file that lacked its lock file](root-client-creates-state-lock.md)
- [A refused `open` through a symbolic link released the running client's lock](second-open-releases-lane-lock.md)
- [After a refused `close` in a callback, a trading session never released its lane](session-close-in-callback-keeps-lane.md)
- [A session lost a timeout whose callback threw, and hid `onBusyResponses`](session-listener-callbacks.md)
- [A restarted session never became ready while it got fills](session-never-ready-while-filled.md)
- [A trading session was ready while its orders were refused](session-ready-while-orders-are-refused.md)
- [A trading session was settled between the events of one step](session-settled-within-a-step.md)
- [`stageBatch` after `close` crashed the JVM](stage-batch-after-close-crashes-jvm.md)
- [A flush of the state file blocked `poll`, and let cancel on disconnect remove a polling client's orders](state-flush-blocks-poll.md)
- [A tracker dropped another host's long order](tracker-drops-long-foreign-order.md)
- [A tracker lost an order after a revoked id reset](tracker-loses-order-after-revoked-reset.md)
- [A session missed a request that another host applied for its firm](tracker-misses-requests-of-other-host.md)
- [A client of 0.2.0 with requests in flight could not open after an upgrade](upgrade-0.2.0-client-state-refused.md)
- [One binary session blocked the import, and so every FIX Logon](binary-client-blocks-import.md)
- [The C library delivered a fill before its order's response](c-client-delivers-fill-before-response.md)
- [The C library omitted the fills of another host without an error](c-client-misses-fills-silently.md)
- [The lead did not follow C clients](c-client-never-gets-lead-back.md)
- [After `lane revoke`, the C library reported lost events indefinitely](c-client-reports-lost-events-after-lane-revoke.md)
- [A client stayed CONNECTED to the lane files of the previous boot](client-trusts-lanes-of-previous-boot.md)
- [`getDeliveredEventStep` covered events that were not delivered](delivered-event-step-is-ahead.md)
- [A client with a round trip of 40 ms never bound](distant-client-never-binds.md)
- [A refused first `open` made the state file unusable](failed-first-open-ruins-state-file.md)
- [The lead did not return to a host whose guard was stopped](lead-never-returns-without-guard.md)
- [A refused `open` used up the check after a boot](refused-open-skips-check-after-boot.md)
- [A rewritten checkpoint hid a restore](remote-checkpoint-forgets-restore.md)
- [A remote session was settled while its tracker had a provisional fill](remote-session-settled-with-open-fill.md)
- [A resume replayed an epoch before the previous one's revoked steps](replay-precedes-revoked-steps.md)
- [A final `rate_limit` rejection got no outcome after a resume](resume-drops-final-rejection.md)
- [A valid resume failed with "the venue's log ended"](resume-fails-with-false-end-of-log.md)
- [A resume point could pass the end of an epoch whose revocations were still due](resume-point-passes-revoked-epoch-end.md)
- [A running lane client got no finality after all replicas had moved](running-lane-client-misses-moves.md)
- [A tracker kept canceled orders of another host](tracker-keeps-canceled-order-of-other-host.md)
- [A remote client kept a moved gateway's address](remote-client-keeps-old-address.md)
- [A gateway without a session did not limit the appliers' lag](idle-gateway-does-not-pace-open.md)
- [Two distant clients of one firm voided each other's challenges](clients-void-each-others-challenges.md)

## Cancel on disconnect

- [A closed client's unconfirmed registration was logged at a later failover](abandoned-registration-cancels-orders.md)
- [Cancel on disconnect fired after a partition that was shorter than its timeout](cancel-after-healed-partition.md)
- [Cancel on disconnect could fire 0.3 finality bounds early](cancel-before-timeout.md)
- [While another host led, a Logon with 7001=Y was confirmed without a registration](cancel-on-disconnect-unregistered-on-other-host.md)
- [An old session's cancel on disconnect removed the next session's orders](disconnect-cancel-hits-next-session.md)
- [A cancel on disconnect that was due during a disk stall was forgotten when the client returned](due-cancel-forgotten.md)
- [Cancel on disconnect fired at once when the lead returned to a host that the client had left](early-cancel-after-failback.md)
- [After a stall of the gateway, an ended session's order followed the venue's cancel](ended-session-order-after-stall.md)
- [An ended session's order could be applied after its registration had timed out](ended-session-order-outlives-registration.md)
- [A handover repeated a cancel on disconnect](handover-repeats-disconnect-cancel.md)
- [Not a bug: a running session's Logout cancels the orders of a program on another host](idle-session-retakes-firm.md)
- [The repair of a lane's event file ended a retained firm's heartbeats](lane-repair-erases-retained-firm.md)
- [A starting gateway ends another program's cancel on disconnect](late-start-disables-registration.md)
- [After a very large binary id, the end of a FIX session canceled nothing](large-id-defeats-disconnect-cancel.md)
- [A gateway's start canceled the orders of a local program that had ended the registration](local-takeover-canceled.md)
- [Open: with the 0.4.0 library, an order after a stall can escape cancel on disconnect](old-library-order-escapes-disconnect.md)
- [An order that a stalled client offered after its cancel on disconnect was never canceled](order-after-disconnect-cancel-stays.md)
- [An order after a stall inside `poll` escaped cancel on disconnect](order-after-stall-inside-poll.md)
- [An order was accepted before the registration that a running client had asked for](order-precedes-disconnect-registration.md)
- [A sequencer that was elected again restarted a dead firm's timeout](own-registration-restarts-timeout.md)
- [One paused replica restarted the timeout of cancel on disconnect](paused-replica-delays-cancel.md)
- [The poll directly before `close` did not count for cancel on disconnect](poll-before-close-not-counted.md)
- [Cancel on disconnect removed the orders of a client that never stopped polling](polling-client-canceled-by-other-host.md)
- [A rebuild of the book hid a short session, and the sequencer canceled early](rebuild-hides-short-session.md)
- [A rebuild of the book started the timeout of cancel on disconnect again](rebuild-restarts-disconnect-timeout.md)
- [Orders were accepted without the registration that another host had ended](registration-lost-while-other-host-leads.md)
- [A replaced sequencer confirmed a registration that the log lacked](replaced-sequencer-confirms-registration.md)
- [A restart of the gateway revived an ended session's cancel](restart-revives-disconnect-cancel.md)
- [A guard or standby that resumed reported a dead client as polling](resumed-reporter-delays-cancel.md)
- [An early return of the lead canceled the orders of a program that had taken the firm over](returned-lead-cancels-taken-over-firm.md)
- [Two short gateway stalls canceled a connected session's orders](second-stall-cancels-orders.md)
- [An obsolete session cancel overtakes the gateway's feed](session-cancel-overtakes-feed.md)
- [A lagging replica blocked `TradingSession.poll` for 10 s](session-poll-blocks-until-disconnect.md)
- [A trading session's blocking queries counted as a disconnection](session-query-blocks-until-disconnect.md)
- [A gateway's stall of under 3 s changed another program's timeout](short-stall-changes-registration.md)
- [`snapshot` timed out if the last sequencer stopped during a cancel on disconnect](snapshot-waits-at-disconnect-cancel.md)
- [An ended session's cancel on disconnect ran a second time, and removed later orders](stale-disconnect-cancel.md)
- [After a handover from a lane client, a refused Logon cancels the firm's orders](stale-inherited-registration.md)
- [A standby missed a short session, and canceled early after a handover](standby-misses-short-session.md)
- [A starting gateway ended a local program's registration of 3 s](start-ends-equal-registration.md)
- [The gateway forgot the venue's cancel, and a second one removed later orders](unconfirmed-renewal-revives-cancel.md)
- [An upgraded gateway took its own registration for another program's](upgrade-inherits-own-registration.md)
- [The cancels on disconnect of many firms were late in a sleeping cluster](cancels-of-many-firms-are-late.md)
- [A cut-off gateway kept its clients, and their orders were canceled](cut-off-gateway-keeps-its-clients.md)
- [An earlier client's timeout delayed a cancel on disconnect](earlier-bind-delays-disconnect-cancel.md)
- [After the removal of a host's first sequencer, a polling client's orders were canceled](removed-sequencer-silences-guard.md)
- [A restarted sequencer enforced a dead client's request](restart-revives-dead-clients-request.md)
- [A resumed gateway reported a dead client as live](resumed-gateway-delays-cancel.md)
- [A gateway that returned from a short cut had a later session's orders canceled](returning-gateway-cancels-later-orders.md)
- [A Logon at a gateway with a stale cache dropped the cancel on disconnect](stale-cache-drops-disconnect-cancel.md)
- [A waiting Logon ended the firm's session at a handover](waiting-logon-wins-firm-at-handover.md)

## Gateways and network trading

- [A gateway reopened a refused feed in a busy loop](refused-feed-reopens-in-a-loop.md)
- [A Logon that the firm had abandoned lost its fills](abandoned-logon-loses-fills.md)
- [After a change of the replicas' addresses, a gateway sent no reports, and `status` was healthy](address-change-strands-gateway.md)
- [A BusinessMessageReject of a firm was answered with another](business-reject-loop.md)
- [A cancel behind the replacement of a filled order reported OrdStatus Rejected](cancel-behind-late-replacement.md)
- [A session that ended during an outage of the venue kept its orders](cancel-dropped-during-outage.md)
- [A later order overtook a cancel that followed a rejected replacement](cancel-overtaken-by-later-order.md)
- [A cancel got `too_late` with the state of a live order](cancel-too-late-for-resent-order.md)
- [A backward step of the gateway's clock suspended the heartbeats](clock-step-suspends-heartbeat-timeout.md)
- [The gateway released a commit whose flush had failed on another thread](commit-misses-failed-flush.md)
- [An order for one settlement month or for a when-issued security was accepted](contract-month-ignored.md)
- [A refused copy's marker blocked a latest `store` that had logged none on that lane](copy-marker-blocks-unmarked-lane.md)
- [Damage to the last commit's identity record was reported as an old copy](damaged-identity-reads-as-old-copy.md)
- [After a delayed Logon, a resent order of 12 s ago was executed](delayed-logon-hides-stale-resend.md)
- [Orders that 0.4.0 accepted were rejected for descriptive fields](descriptive-tags-rejected.md)
- [After a dropped cancel on disconnect, a quick Logon kept the old orders or lost its own](dropped-cancel-then-next-logon.md)
- [Another program's equal request was taken for an unapplied FIX request](equal-request-taken-for-own.md)
- [A client got no fills while its host had no responder or no quorum](fills-withheld-behind-unanswered-request.md)
- [One failed query of the replicas closed a lane's first Logon](first-logon-closed-after-failed-query.md)
- [An overloaded gateway closed a valid first Logon](first-logon-closed-under-load.md)
- [Reports without events had the gateway's time](fix-acknowledgement-time.md)
- [A file in the working directory replaced the gateway's FIX dictionary](fix-dictionary-from-working-directory.md)
- [A wrong data length made an IOC order rest](fix-parser-drops-fields.md)
- [A reused ClOrdID whose request failed named an earlier order](fix-reused-id-names-old-order.md)
- [A Logon within a session ignored its options](fix-second-logon-ignores-options.md)
- [After a firm's clock was stepped back, all its orders were stale](fix-stale-after-clock-step.md)
- [A garbled FIX message used its sequence number](garbled-message-uses-number.md)
- [A garbled resend stalled the session](garbled-resend-stalls-session.md)
- [A gateway whose feed lagged could leave a stored request unanswered while another host led](gateway-awaits-advancing-position.md)
- [A gateway answered `busy` while another host led](gateway-busy-while-other-host-leads.md)
- [A gateway kept another program's registration alive, and later ended it](gateway-disables-later-registration.md)
- [On evenly slow links, a gateway changed its replica for every order](gateway-leaves-evenly-slow-links.md)
- [A gateway on another address of its host ran on the pinned CPUs](gateway-on-pinned-cpus.md)
- [While another host led, a restarted gateway blocked for 2 s for each lane](gateway-restart-blocks-per-lane.md)
- [A restarted gateway took a cut-off sequencer's final step for the venue's](gateway-restarts-at-cut-off-sequencer.md)
- [As root, a gateway did not start below a file system without `fsync`](gateway-start-flushes-other-file-system.md)
- [A gateway took a cut-off replica's final step for the venue's](gateway-starts-at-cut-off-replica.md)
- [A gateway started on a lane whose `lane revoke` was incomplete](gateway-starts-on-incomplete-revoke.md)
- [A feed that fell behind gradually delayed every FIX answer](gateway-stays-on-delayed-feed.md)
- [The gateway's store relied on unflushed directory entries and cached pages](gateway-store-files-not-durable.md)
- [A gateway that started while another host led exited when the lead returned](idle-gateway-replays-from-start.md)
- [A firm that ignored the gateway's Logout kept trading, without reports](ignored-logout-keeps-session.md)
- [Two inferred confirmations lost FIX reports](inferred-confirmation-loses-reports.md)
- [A kill in the first start left a key without a certificate](kill-in-first-start-blocks-gateway.md)
- [One lane's missing or revoked key ended the whole gateway](lane-key-ends-gateway.md)
- [A swap of two gateways' lanes was reported only as an old copy](lane-swap-reports-old-copy.md)
- [A disk stall of 500 ms could end the gateway](lock-timeout-ends-gateway.md)
- [After a move, logged rejections were answered BUSY](logged-rejection-reported-busy.md)
- [A remote firm without an order got BUSY for a logged rejection (partly open)](first-rejection-reported-busy.md)
- [A logged rejection answers the wrong one of two requests with one id (open)](rejection-answers-wrong-request.md)
- [A Logon with 7001=N was confirmed although the registration stayed](logon-confirms-unlogged-disable.md)
- [A Logon that turns 7001 off leaves another program's registration (no bug)](logon-leaves-other-registration.md)
- [A restarted gateway accepted Logons before it had applied the missed steps](logon-precedes-missed-results.md)
- [Without a sequencer on its host, a restarted gateway refused every Logon](logon-refused-without-local-sequencer.md)
- [A close after a Logout confirmed an earlier connection's reports](logout-confirms-unseen-reports.md)
- [One firm's step of 100,000 orders delays other FIX sessions (open)](long-step-delays-fix-sessions.md)
- [A gateway with a lost store omitted a fill, and reported a partial fill as Filled](lost-store-reports-false-status.md)
- [A fill's log marker was dropped while the sequencer was stopped](marker-dropped-after-busy.md)
- [The gateway's log marker used a firm's request rate](marker-uses-rate-token.md)
- [A mass cancel of 100,000 orders got `busy` without a fault](mass-cancel-busy.md)
- [A cancel of all orders was rejected for a field that selects nothing](mass-cancel-ignores-exchange.md)
- [A moved gateway could answer `busy` for an order that was applied later](moved-gateway-answers-busy.md)
- [A moved gateway kept a certificate that named its old host](moved-gateway-certificate.md)
- [With slow feed links, a restarted gateway accepted no Logon while another host led](no-logon-on-slow-feed-links.md)
- [A lane whose firms all came from `firm add` logged no marker](no-marker-for-added-firm.md)
- [Behind a translated address, the gateway logged no marker](no-marker-if-host-is-not-local.md)
- [A copy of `store` from before a lane's first Logon was taken for the latest](old-copy-before-first-logon.md)
- [After a start on an old copy, the latest `store` was refused for good](old-copy-blocks-latest-store.md)
- [An old copy of the gateway could lack 10 s of orders](old-copy-lacks-orders.md)
- [Two copies from before the first Logon were served although the log had every marker](old-copy-search-is-incomplete.md)
- [A copy from before any Logon served a lane that was added after it](old-copy-serves-added-lane.md)
- [With a large finality bound, an order was executed after 12 s](old-order-executed-after-outage.md)
- [An old order behind a sequence gap was taken for a clock correction](old-order-taken-for-clock-step.md)
- [One firm can make the others BUSY, or fill their tmpfs](one-firm-delays-others.md)
- [A second `open` with the same options had a dead feed](open-retry-has-closed-feed.md)
- [An order was executed when it was 8.5 s old](order-age-restarts-at-receipt.md)
- [Order fields that the venue lacks were ignored](order-instructions-ignored.md)
- [A SendingTime that is out of range ended the connection](out-of-range-sending-time.md)
- [An order with an invalid TransactTime was accepted](out-of-range-transact-time.md)
- [While another host led, an order that was pending at a restart got no answer](pending-order-unanswered-after-restart.md)
- [A refused Logon ended another program's registration](refused-logon-ends-registration.md)
- [An unconfirmed Logon dropped a session's cancel](unconfirmed-logon-drops-disconnect-cancel.md)
- [A gateway committed from a cache that a restore had made invalid](stale-cache-commits-after-restore.md)
- [A refused Logon reset the sequence numbers](refused-logon-resets-numbers.md)
- [An old copy was taken for a store whose lane returns, and a fill was never reported](released-lane-hides-old-copy.md)
- [A request that is resent after `firm reset-ids` is applied again (open)](resend-after-id-reset.md)
- [After a restart, an order from before a sequence reset executed again if it had only PossDupFlag](resend-after-reset-and-restart.md)
- [A resent order that was never applied got the status of an earlier day's order](resend-gets-earlier-days-status.md)
- [A resent order from the second of a sequence reset got an earlier order's status](resend-in-second-of-reset.md)
- [A resent order executed again after the loss of the gateway's host](resent-order-after-host-loss.md)
- [A resent order executed again after `firm reset-ids` and the loss of `store`](resent-order-after-id-reset-and-lost-store.md)
- [A resent order executed again once its ClOrdID was forgotten](resent-order-executes-twice.md)
- [A restarted gateway whose sessions had 7001=Y takes the lead](restart-with-7001-takes-lead.md)
- [A restored copy of the gateway reported a fill again](restored-gateway-repeats-fill.md)
- [A gateway that resumes after a stall ends another program's registration](resumed-gateway-ends-registration.md)
- [A resumed gateway renewed a registration before it had read the session's end](renewal-outruns-end-of-session.md)
- [A lane that returned from another gateway stopped the first one](returned-lane-stops-gateway.md)
- [After one `firm add`, each scan for cancel on disconnect read all 4,096 firm numbers](scan-reads-all-firm-numbers.md)
- [With one replica down, an unused `store` refused Logons for 111 s](search-blocks-logons.md)
- [A second gateway could call a store in use damaged](second-gateway-reports-damage.md)
- [Sequence numbers were reused after a power loss](sequence-numbers-reused-after-power-loss.md)
- [A sequence reset discarded a fill that the firm had not received](sequence-reset-loses-fill.md)
- [An order was rejected if tag 7003 followed a repeating group](stp-tag-after-group.md)
- [A session for test messages traded](test-logon-trades.md)
- [A change of `tick_size` changed the prices of completed orders](tick-size-status.md)
- [An orderly end of TLS confirmed a fill that the firm had not read](tls-close-confirms-unread-fill.md)
- [The gateway refused a store with a torn commit that was never flushed](torn-commit-taken-for-flushed.md)
- [A torn last transaction kept the store from opening](torn-sector-blocks-gateway-store.md)
- [A refused copy from before the first Logon blocked the latest `store`](unused-copy-blocks-latest-store.md)
- [The first sequence reset after an upgrade lost an unreceived fill](upgrade-confirms-sent-reports.md)
- [A replacement of an order of release 0.2.0 did not decide its expiry](upgraded-day-order-survives-close.md)
- [A FIX day order of release 0.2.0 traded after the close](upgraded-day-order-trades-next-day.md)
- [A remote client reported a restore that had not happened](abandoned-bind-discards-epochs.md)
- [A backlog of gateway records made every order of its session BUSY](record-backlog-starves-orders.md)
- [A remote client loops for ever at the largest step number](remote-client-loops-at-largest-step.md)
- [Copying unchanged passwords ended sessions](copied-password-counts-as-revoked.md)
- [A gateway's `--accept-data-loss` never expired, and was not stored](data-loss-option-never-expires.md)
- [A drop copy at a gateway that rebuilt its cache mispriced a FIX order's trade](drop-copy-at-rebuilding-gateway-misprices.md)
- [A drop copy priced binary orders in the wrong tick size](drop-copy-uses-old-tick-size.md)
- [A drop copy at a cut-off gateway got Heartbeats, but no trades](drop-copy-without-feed-looks-healthy.md)
- [A password file that an editor had emptied admitted anyone](emptied-password-with-mark-admits-anyone.md)
- [Two failed starts deleted an intact cache](failed-starts-delete-intact-cache.md)
- [A crash in a firm's first Logon gave its orders the tick size 1](first-logon-crash-stores-wrong-tick-size.md)
- [A gateway did not start with less than 4 GiB](gateway-needs-over-4-gib.md)
- [A gateway counted its own stall as the firm's silence](gateway-stall-counts-as-silence.md)
- [A gateway without a feed kept a closed session alive](gateway-without-feed-holds-firm.md)
- [A cluster file with different symbols was accepted](gateways-with-different-symbols.md)
- [A gateway with a hung disk kept its firms from every other gateway](hung-disk-holds-firms.md)
- [A firm whose import was interrupted could never log on without the store](interrupted-import-locks-firm-out.md)
- [One firm's invalid record would have ended every gateway](invalid-record-ends-every-gateway.md)
- [A `store` on its own file system ended the upgraded gateway at each start](mounted-store-halts-gateway.md)
- [The notices of another program's order had a wrong LeavesQty](notice-of-binary-order-has-wrong-leaves.md)
- [An order in a paused gateway's accept queue was executed at any age](order-in-accept-queue-is-not-stale.md)
- [A penalty blocked a network firm's cancel, and slowed the other firms of its shard](penalty-blocks-remote-cancel.md)
- [A new session was told of a halt that had ended](queued-halt-reaches-next-session.md)
- [OpenSSL could trust only one of a certificate and its successor](reissued-certificate-splits-gateways.md)
- [A replay hung when its gateway lost the replicas](replay-hangs-without-replicas.md)
- [The resend of a filled order was rejected after a change of the tick size](resend-after-tick-size-change-is-rejected.md)
- [A resent mass cancel with a forgotten ClOrdID was executed again](resent-mass-cancel-runs-twice.md)
- [After a restore, a firm that the backup lacked logged on without a reset](restore-accepts-logon-without-reset.md)
- [ExecIDs and OrderIDs repeated after a restore](restore-repeats-exec-id.md)
- [After a restore, a fill was reported again without PossResend](restore-repeats-fill-without-flag.md)
- [Only gateway 0's host made `passwords` private](second-gateway-keeps-passwords-readable.md)
- [A session's start waited 10 s for a lost gateway](session-start-waits-for-lost-gateway.md)
- [Four slow replays blocked another firm's bind](slow-replays-block-another-firms-bind.md)
- [A stale due cancel hid a later session's polls](stale-due-cancel-hides-polls.md)
- [An order behind a waiting cancel was applied after its deadline](stale-order-behind-cancel.md)
- [A FIX order traded 15 s after it was sent](stale-order-trades-after-sequencer-pause.md)
- [After a change of `tick_size`, a firm without any order could never log on](tick-size-change-locks-firm-out.md)
- [A peer without a password could write lines to a gateway's log](tls-server-name-forges-log-line.md)
- [A replica that moved to another IPv6 address never joined](moved-ipv6-replica-never-joins.md)
- [A sequencer's move to another sequencer's host left both unable to start](moved-sequencer-breaks-lane-directory.md)
- [A rehearsed restore stopped the live gateway](rehearsed-restore-captures-gateway.md)
- [A removed gateway that was cut off did not stop](removed-gateway-keeps-running.md)
- [No sequencer connected to a gateway that was brought back](returned-gateway-gets-no-sequencer.md)
- [A standby that missed `member add gateway` served no gateway](sequencer-down-during-add-serves-no-gateway.md)
- [An added network lane moves the other lanes to other shards](added-network-lane-moves-shards.md)
- [A maker that was being filled never finished its bind](filled-maker-never-rebinds.md)
- [One firm's Logon or mass status stalled other FIX sessions](large-firm-stalls-other-fix-sessions.md)
- [An overload made remote clients leave healthy gateways](overload-causes-rebind-storm.md)
- [A remote firm's bind waited for the appliers' backlog](rebind-waits-for-applier-backlog.md)
- [A gateway stays with a slow replica](gateway-stays-with-slow-replica.md)
- [After a reset of ids, a partial fill of a binary order was reported as complete](reused-id-hides-order-at-logon.md)
- [The next Logon did not report the fills of another program's orders](logon-omits-other-programs-fills.md)
- [A second program could get a connected firm before its reservation had arrived](second-program-precedes-reservation.md)
- [The close of a deep book overran every ring of the feed](close-of-deep-book-overruns-feed.md)
- [A gateway that had just started closed its first Logon on a busy host](cold-gateway-closes-first-logon.md)
- [A deposed sequencer's response read as a damaged request file](deposed-seat-reads-as-damage.md)
- [A process in a frozen cgroup raised no alert](frozen-process-raises-no-alert.md)
- [A bind's replay could stop for ever with a full, unpublished chunk](full-replay-never-continues.md)
- [A gateway on another host started without the firms' passwords](gateway-starts-without-passwords.md)
- [The ingress shed quiet firms and cancels like the flood](ingress-sheds-quiet-firms-and-cancels.md)
- [A running remote client never read its trust file again](trust-file-is-read-once.md)
- [Unconfirmed keys raised no alert](unconfirmed-keys-raise-no-alert.md)
- [An outage ended the recovery of an imported firm](outage-ends-recovery-of-imported-firm.md)
- [Input that waited in an overloaded gateway counted as the client's silence](unread-input-counts-as-silence.md)
- [The pauses of a client's only gateway added up to its timeout](gateway-pauses-add-up.md)
- [A detached lane showed only on its sequencer's host](detached-lane-shows-on-one-host.md)
- [A failed write to the former gateway closed the connection to the next](failed-write-closes-next-gateway.md)
- [A standby without a gateway raised no alert](standby-without-gateway-raises-no-alert.md)
- [The handover that changed the shards canceled a polling client's orders](shard-change-ends-connections.md)
- [The exporter grew by up to 100 MB a minute](exporter-memory-grows.md)
- [`novara order` used the lanes of a removed sequencer](order-uses-lanes-of-removed-sequencer.md)
- [A firm that bound just after its gateway's pause lost its orders](bind-after-gateway-pause-is-canceled.md)
- [A flood of remote firms lowers the applied rate (open)](remote-flood-lowers-goodput.md)
- [The warm-up of the ingress answered no request](ingress-warm-up-answers-no-request.md)
- [A close of millions of orders of FIX firms exhausted a small gateway's heap (partly open)](close-exhausts-gateway-heap.md)
- [A FIX Logon stored all orders of the firm's binary client in one commit](logon-stores-all-foreign-orders-at-once.md)
- [One disk's restore id made the other four replicas empty](old-restore-id-empties-replicas.md)
- [`--accept-data-loss` had no effect on a safe quorum that could not read a block](unreadable-block-defeats-override.md)
- [One quiet firm withheld the BUSY answers of busy firms](quiet-firm-withholds-answers.md)
- [A stopped host's old decision canceled a connected client's orders](stopped-host-repeats-due-cancel.md)
- [A second standby disturbed the first one's election](second-standby-disturbs-election.md)

## Keys and grants

- [A copied revocation hid another host's live grant](copied-revocation-hides-live-grant.md)
- [A power loss left an empty firm key, which blocked the key commands](empty-firm-key-after-power-loss.md)
- [Every user could read a replica directory that the operator had created](existing-directory-readable-by-all-users.md)
- [A `lane revoke` that a paused standby had failed could not be repeated](failed-lane-revoke-not-repeatable.md)
- [Replicas reported a second sequencer process that did not exist](false-shared-key-warning.md)
- [`firm add` gave out a key that was revoked, or that another holder had](firm-add-issues-revoked-key.md)
- [`firm add` logged no revocation of a lost firm's key](firm-add-logs-no-revocation.md)
- [`firm add` on a host without the lane's grant gave the user a firm that it did not own](firm-add-on-host-without-grant.md) *(superseded)*
- [`firm add` beside `lane grant` gave the user a firm that it did not own](firm-add-passes-lane-grant.md)
- [`firm add` trusted a revoked grant](firm-add-trusts-revoked-grant.md)
- [An old key directory opened a revoked lane until the replicas answered](old-key-directory-opens-lane.md)
- [The disks of an earlier restore bring its `key confirm` back](returned-restore-keeps-key-confirm.md)
- [A full tmpfs blocked `lane revoke`](full-tmpfs-blocks-lane-revoke.md)
- [A grant opened its lane to whoever had the old user id](grant-follows-user-id.md)
- [A new user with a deleted user's id got the lane with the old key](grant-to-reused-user-id.md)
- [`key confirm` had no effect in a cluster that 0.2.0 had restored](key-confirm-ignored-after-0.2.0-restore.md)
- [The user of a granted lane could block the key commands for ever](key-lock-blocks-operator.md)
- [`key replace --lane` in an outage of the name service silently closed the key to its user](key-replace-in-name-service-outage.md)
- [`key replace --lane` beside `lane revoke` gave the lane back to the former user](key-replace-restores-revoked-grant.md)
- [After a restore, `key revoke` on another host left the key valid](key-revoke-no-effect-after-restore.md)
- [An interrupted `lane revoke` left the user's key valid for the next grant](killed-lane-revoke-keeps-key.md)
- [A killed `lane revoke` left the old event ring valid](killed-lane-revoke-leaves-ring-valid.md)
- [`lane revoke` failed if a file of the lane was deleted](lane-revoke-fails-on-deleted-file.md)
- [`lane revoke` reported success and left the user's key valid](lane-revoke-keeps-users-key.md)
- [Revoking a lane moved the lead to the revoked process's host](lane-revoke-moves-lead.md)
- [`lane revoke` on each of two hosts left the first with a revoked key](lane-revoke-two-hosts.md)
- [With a replica down, `lane revoke` after a restore left the old key valid for minutes](lane-revoke-waits-for-stopped-replica.md)
- [With a slow replay, `lane revoke` after a restore left the old key valid for minutes](lane-revoke-with-slow-replay.md)
- [Without `control`, `lane revoke` succeeded and the former user kept trading](lane-revoke-without-control-file.md)
- [`lane revoke` and `lane grant`, host by host, leave the first host a revoked key](lane-transfer-host-by-host.md) *(superseded)*
- [A `firm add` that had timed out added its firm after a `lane grant`](late-firm-add-passes-lane-grant.md) *(superseded)*
- [The key of a firm that a restore had lost could not be revoked](lost-firm-key-not-revocable.md)
- [An outage of the name service closed granted lanes until the next start](name-service-outage-closes-lanes.md)
- [Open: the 0.3.0 library throws instead of waiting for `key confirm`](old-library-fails-on-unconfirmed-keys.md)
- [After a restore, `firm add` on two hosts at once left one with a revoked key](parallel-firm-add.md)
- [`lane revoke` on two hosts at once left one with a revoked key](parallel-lane-revoke.md)
- [A paused `key replace` overwrote a newer key with a revoked one](paused-key-replace-writes-revoked-key.md)
- [A `lane revoke` that a paused standby had failed left the lane's key valid](paused-standby-keeps-lane-key.md)
- [A refused `lane grant` gave a revoked user a valid key](refused-grant-reissues-key.md)
- [A `lane revoke` that was repeated after a restore left the old key valid](repeated-lane-revoke-after-restore.md)
- [A repeated `lane revoke` could leave the user's access to the lane](repeated-lane-revoke-leaves-access.md)
- [A replay could send records after the step that revoked the key](replay-passes-key-revocation.md)
- [After a restore, `key replace` left the stolen key valid](revoke-ineffective-after-restore.md)
- [A process kept sending and reading on a revoked lane](revoked-lane-process-stays-attached.md)
- [A client that polled during `lane revoke` lost final fills silently](revoked-lane-skips-fills.md)
- [After `lane revoke`, a client of root closed the lane to the venue's user](root-client-after-lane-revoke.md)
- [`lane revoke` as root left lane files with which no sequencer could start](root-lane-revoke-stops-venue.md)
- [A saved key directory gave a revoked lane back to its user](saved-key-directory-revives-grant.md)
- [Replicas ignored a second `key confirm`](second-key-confirm-ignored.md)
- [`key confirm` succeeded, and the next election ended it](key-confirm-ends-at-first-election.md)
- [A second restore inherited the first one's `key confirm`](second-restore-inherits-key-confirm.md)
- [Under the systemd units, a grant's stale user id kept the lane's key](stale-user-id-reads-read-only-key.md)
- [A start during `lane revoke` gave the lane back to the former user](start-restores-revoked-grant.md)
- [Two starts locked a user out of its granted lane](starts-lose-access-list-entries.md)
- [`trades --directory` ignored a firm's key, and printed its counterparties](trades-from-files-ignores-key.md)
- [A replaced replica completed the quorum of a backup](backup-counts-replaced-replica.md)
- [Two member lists had one version](equal-list-versions-lose-final-step.md)
- [After a command on a fast clock, `key replace` locked no thief out](fast-clock-keeps-old-issuing-secret.md)
- [After a restore, a former replica answered a query](former-replica-answers-after-restore.md)
- [An interrupted `member` command left the lead pinned](interrupted-member-command-pins-lead.md)
- [A repeated rotation took a replacement back](interrupted-operator-rotation-reverts-replacement.md)
- [`member rotate-key` took a removal back](key-rotation-revives-removed-gateway.md)
- [One TLS key update ended a session with unread reports](key-update-ends-slow-session.md)
- [An older `members` file made a replica forget a replacement](older-members-file-hides-replacement.md)
- [`member replace` counted a replica that did not vote](quorum-check-counts-full-disk.md)
- [A replacement revoked the last copy of a final step](replace-accepts-two-empty-replicas.md)
- [`inspect` called a replaced replica damaged](replaced-replica-archive-reads-as-damaged.md)
- [A replaced replica completed a read quorum](replaced-replica-confirms-stale-read.md)
- [A replaced replica that could not store the list kept running](replaced-replica-without-writable-keys-keeps-running.md)
- [A replaced replica finalized a second history](reverted-replacement-loses-final-step.md)
- [A rotation on a slow clock broke a firm's key](slow-clock-rotation-breaks-firm-key.md)
- [`verify` trusted a member list of any signer](verify-trusts-foreign-member-list.md)
- [After a return to 0.6.0, a key rotation broke the keys that 0.7.0 had issued](rollback-rotation-breaks-firm-key.md)
- [A server that was down during `rotate-key` refused its new key](rotated-key-refused-after-downtime.md)
- [A prune listed the whole archive for each segment](prune-lists-archive-for-each-segment.md)

## Operations

- [A blocked reader of standard error stopped the gateway](blocked-log-stops-gateway.md)
- [`novara cluster` killed its processes during a planned stop](cluster-command-kills-processes.md)
- [Control commands never connected over a slow link](control-command-on-slow-link.md)
- [A command did not notice the end of a partition](control-probe-never-succeeds.md)
- [A lack of file descriptors ended the running sessions](descriptor-limit-revokes-passwords.md)
- [Eight wrong assumptions about the host](host-assumptions.md)
- [A killed `format` could not be repeated](killed-format-cannot-be-repeated.md)
- [Commands exited with 0 although their output was lost](output-error-exits-zero.md)
- [`set-limits` named a Java method in its errors](set-limits-names-setter-method.md)
- [SIGTERM during a sequencer's warm-up revoked results](sigterm-during-warm-up.md)
- [`status` was HEALTHY while two replicas flushed nothing](status-healthy-with-hung-disks.md)
- [`status` was HEALTHY after the lane directory was deleted](status-healthy-without-lanes.md)
- [From another PID namespace, `status` reported a serving venue as stopped](status-in-other-pid-namespace.md)
- [`status` called dead gateways healthy, and an idle one degraded](status-misjudges-gateways.md)
- [`status` missed a dead gateway on the wildcard address](status-misses-dead-gateway.md)
- [`status` was HEALTHY while the guards mapped a deleted lane directory](status-misses-guard-on-deleted-lanes.md)
- [`status` was healthy although a gateway on the wildcard address had never started](status-misses-remote-gateway.md)
- [`status` did not name a replica whose repair was deferred](status-omits-deferred-damage.md)
- [`status` printed the halt and the final step of a lost history](status-reports-lost-history.md)
- [`status` said UNAVAILABLE for a serving venue whose files were deleted](status-unavailable-after-shm-removal.md)
- [One lane's false timestamps made `status` exit with 3](status-unavailable-for-false-timestamps.md)
- [`status` reported an outage on slow links](status-unavailable-on-slow-links.md)
- [A release that was unpacked onto another ran a mixture of both](upgrade-mixes-jars.md)
- [The default metrics showed which network lane had sent a request](default-metrics-name-a-shard.md)
- [A new order with PossResend got the status of an order from before a reset](fix-new-order-gets-old-status.md)
- [`handover` did not end a pin that only an absent sequencer knew](handover-after-restart-keeps-pin.md)
- [A mass status ignored UnderlyingSecurityID](mass-status-ignores-underlying-id.md)
- [No alert fires while two replicas' disks hang](alerts-miss-hung-disks.md)
- [No alert fires while another host's lead blocks all lane clients](alerts-miss-unserved-lanes.md)
- [A handover to a lagging standby stopped the venue](handover-to-lagging-standby.md)
- [A quorum with a lagging replica needed links between the replicas](lagging-quorum-needs-peer-links.md)
- [A running exporter omits an added server](metrics-omit-added-server.md)
- [A healthy standby fell 100M steps behind](standby-lag-is-not-limited.md)
- [`status` is healthy while no replica serves recent steps](status-misses-applier-backlog.md)
- [Nothing reports an expired gateway certificate](status-misses-expired-certificate.md)
- [`status` is healthy while a gateway cannot serve](status-misses-gateway-that-cannot-serve.md)
- [`status` is healthy while the only standby cannot lead](status-misses-standby-without-quorum.md)
- [`status` said UNAVAILABLE while network firms traded](status-unavailable-while-network-firms-trade.md)
- [`status` dropped the relayed faults if the replication ports answered late](status-drops-late-reports.md)

## Tests and measurement

- [The audit accepted any repeated FIX report with PossResend](audit-accepts-any-possible-resend.md)
- [The audit took another lane's step for a damaged lane's BUSY request](audit-blames-damaged-lane.md)
- [The audit took a lost event for a kept one if it was delivered after the restore](audit-dates-lost-events-by-delivery.md)
- [The audit expected a response to an offer that was never sent](audit-expects-response-to-unsent-offer.md)
- [A lane's file stayed truncated for up to 43 minutes](audit-outlasts-lane-detachment.md)
- [The audit rejected the revocation of an event that was never delivered](audit-rejects-revocation-of-undelivered-event.md)
- [The audit stopped a FIX firm between the two reports of its last order](audit-stops-between-two-reports.md)
- [`bench` called a log invalid while its replica repaired it](bench-check-races-repair.md)
- [A test of an old copy raced with the idle lane's first marker](old-copy-test-races-with-marker.md)
- [An order test failed on an overloaded machine with `stale`](order-test-gets-stale.md)
- [A session test failed on an overloaded machine with an unexpected TestRequest](session-test-gets-test-request.md)
- [The simulator's operator ignored a disk of a later generation](simulated-operator-ignores-later-generation.md)
- [The simulator ignored an archive that lacked a pruned block](simulator-ignores-unreadable-archive.md)
- [The simulator waited for a final block that only an archive held](simulator-misses-pruned-epoch-start.md)
- [The simulator's observer failed on an old disk with a flipped bit](simulator-reads-returned-damaged-disk.md)
- [The audit rejected a cancel that an earlier epoch had decided](audit-rejects-cancel-of-earlier-epoch.md)
