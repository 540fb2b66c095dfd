/*
 * The due cancel of one lane firm, on two hosts (docs/cancel-on-disconnect.md, and the PollReport of
 * docs/protocol/replication.md). model/check runs it.
 *
 * Each host has a lane directory, which keeps its sequencer's decision to cancel, and a guard, which
 * reports the polls there. The client can stall, resume and move. A sequencer can be killed and
 * restarted, and an epoch can end at any time, with or without its open step. One transition lets a
 * whole timeout pass, in which each running sequencer gets the reports or, like a paused or isolated
 * one, counts no silence. A standby's book is at the final step, and a report is faster than an election.
 *
 * The properties:
 *   isCancelEarly   a cancel is logged although the client has not stalled since its request was
 *                   last confirmed
 *   isCancelLost    the client stays on the host that has decided its cancel, and is confirmed without
 *                   that cancel, or its polls keep another host's sequencer from deciding it
 */

#ifndef EPOCHS
#define EPOCHS 3
#endif
#ifndef REQUESTS
#define REQUESTS 3
#endif

#define NONE 2

/* Only a planted variant reaches it, by canceling each new registration. */
#define MAX_STEP (4 * (EPOCHS + REQUESTS))

typedef Host {
  bool isDue;             /* in the lane directory */
  byte decisionStep;      /* the same */
  bool isRunning;         /* its sequencer, whose memory has the other fields */
  bool isTimedOut;
}

Host hosts[2];
byte epoch = 1;
byte leader = 0;
bool isLeaderDue;
bool hasLeaderRegistered = true;

/* The leader's book, with at most one open step, and the final one. 0 is no registration. */
byte lastStep = 1;
byte finalStep = 1;
byte registrationStep = 1;
byte finalRegistrationStep = 1;

byte clientHost = 0;
bool isPolling = true;
bool isRequestPending;
byte requestCount;

bool hasStalled;
bool isCancelOwed;
bool isCancelEarly, isCancelLost;

#define self hosts[index]
#define visibleStep (leader == index -> registrationStep : finalRegistrationStep)
#define isIdleLeader (leader == index && lastStep == finalStep)

#ifdef DUE_POLLS_COUNT
#define isReportCounted true
#elif defined(DUE_POLLS_NEVER_COUNT)
#define isReportCounted (!hosts[clientHost].isDue)
#else
#define isReportCounted (!hosts[clientHost].isDue || visibleStep == 0 || visibleStep > hosts[clientHost].decisionStep)
#endif

#ifdef DECISION_OUTLIVES_REGISTRATION
#define isDecisionReplaced(step) (step == 0)
#else
#define isDecisionReplaced(step) (step == 0 || step > self.decisionStep)
#endif

#ifdef DECISION_ENDS_BEFORE_FINALITY
#define canEndDecision isDecisionReplaced(visibleStep)
#else
#define canEndDecision (isDecisionReplaced(visibleStep) && visibleStep == finalRegistrationStep)
#endif

#define isCancelDue (registrationStep != 0 && (isLeaderDue || (self.isDue && !isDecisionReplaced(registrationStep))))

#ifdef CONFIRMS_EARLIER_EPOCH
#define needsRegistration (registrationStep == 0)
#else
#define needsRegistration (registrationStep == 0 || (isRequestPending && !hasLeaderRegistered))
#endif

inline endDecision(hostIndex) {
  hosts[hostIndex].isDue = false;
  hosts[hostIndex].decisionStep = 0
}

inline finalizeStep() {
  if
  :: registrationStep == 0 -> isCancelOwed = false
  :: registrationStep > finalRegistrationStep -> hosts[1 - leader].isTimedOut = false
  :: else
  fi;
  finalStep = lastStep;
  finalRegistrationStep = registrationStep
}

inline endEpoch() {
  if
  :: finalizeStep()
  :: lastStep = finalStep; registrationStep = finalRegistrationStep
  fi;
  leader = NONE;
  hasLeaderRegistered = false;
  isLeaderDue = false
}

/* The scan that finds the request also finds its heartbeat. */
inline sendRequest() {
  requestCount++;
  isPolling = true;
  isRequestPending = true;
  hosts[clientHost].isTimedOut = false
}

inline countTimeout(index) {
  if
  :: !self.isRunning || (isPolling && clientHost == index)
  :: else ->
     if
     :: true /* It is paused or isolated. */
     :: isPolling && isReportCounted ->
        isCancelLost = isCancelOwed && leader == index && visibleStep != 0;
        assert(!isCancelLost);
        self.isTimedOut = false;
        endDecision(index)
     :: !isPolling || !isReportCounted -> self.isTimedOut = true
     fi
  fi
}

proctype runSequencer(byte index) {
end:
  do
  :: atomic { self.isRunning ->
       if
       :: leader == index -> endEpoch()
       :: else
       fi;
       self.isRunning = false;
       self.isTimedOut = false
     }
  :: d_step { !self.isRunning -> self.isRunning = true }
  :: d_step {
       self.isRunning && leader == NONE && epoch < EPOCHS &&
       !(self.isTimedOut && isPolling && isReportCounted) ->
       epoch++;
       leader = index
     }
  :: atomic { leader == index -> endEpoch() }

  :: d_step {
       self.isRunning && isPolling && clientHost != index && isReportCounted ->
       self.isTimedOut = false;
       endDecision(index)
     }
  :: d_step { self.isRunning && self.isDue && canEndDecision -> endDecision(index) }

  :: d_step {
       leader == index && self.isTimedOut && registrationStep != 0 && !isCancelDue ->
       isLeaderDue = true;
#ifndef DECISION_IS_NOT_KEPT
       self.isDue = true;
       self.decisionStep = finalStep;
#endif
       isCancelOwed = isCancelOwed || (clientHost == index && registrationStep <= finalStep)
     }
  :: d_step {
       isIdleLeader && isCancelDue ->
       isCancelEarly = !hasStalled;
       assert(!isCancelEarly);
       lastStep++;
       registrationStep = 0;
       isLeaderDue = false
     }
  :: d_step {
       isIdleLeader && !isCancelDue && clientHost == index && isPolling && needsRegistration &&
       lastStep < MAX_STEP ->
       lastStep++;
       registrationStep = lastStep;
       hasLeaderRegistered = true;
       self.isTimedOut = false
     }
  :: d_step { leader == index && lastStep > finalStep -> finalizeStep() }
  :: d_step {
       isIdleLeader && !isCancelDue && clientHost == index && isPolling && isRequestPending &&
       !needsRegistration ->
       isCancelLost = isCancelOwed;
       assert(!isCancelLost);
       isRequestPending = false;
       hasStalled = false
     }
  od
}

active proctype runClient() {
  atomic {
    hosts[0].isRunning = true;
    hosts[1].isRunning = true;
    run runSequencer(0);
    run runSequencer(1)
  }
end:
  do
  :: atomic { isPolling -> countTimeout(0); countTimeout(1) }
  :: atomic { isPolling = false; hasStalled = true; countTimeout(0); countTimeout(1) }
  :: d_step { !isPolling && requestCount < REQUESTS -> sendRequest() }
  :: d_step {
       requestCount < REQUESTS ->
       clientHost = 1 - clientHost;
       isCancelOwed = false;
       sendRequest()
     }
  od
}
