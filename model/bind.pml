/*
 * The bind of a network session (docs/protocol/ingress.md) for one firm. model/check runs it.
 *
 * Messages from clients are a set: a paused gateway can deliver each at any later time, to any
 * sequencer, or never. Replies are read at any later time, or never. Sequencers do not learn that
 * they are deposed. An ingress thread can pause between its check of a request and the publication.
 *
 * Epoch e belongs to sequencer e % 2. The log is a prefix of final steps, and the unfinalized steps
 * of the highest epoch; an election keeps any prefix of those. The steps of a deposed sequencer
 * never become final, so they are dropped at once.
 *
 * Client 0 binds, sends one order, and can bind again to learn its result. Client 1 binds once,
 * without a timeout. The clients run one after the other: client 1 starts when client 0 is dead, or
 * the reverse.
 *
 * The properties:
 *   isBusyApplied    an order that its client took for BUSY is final
 *   isResultLost     a client took its order for applied from a log that was not final
 *   isUnregistered   an order follows the cancel that ended its registration (rule 1)
 *   isSessionStolen  a dead client's bind follows that of its successor (rule 4)
 */

#ifndef EPOCHS
#define EPOCHS 3
#endif
#ifndef BINDS
#define BINDS 2
#endif
#define MAX_STEPS 7
#define NO_CLIENT 2

#define FENCE_0 1
#define FENCE_1 2
#define ORDER 3
#define CANCEL 4

#define UNBOUND 0
#define DRAINING 1
#define FENCING 2
#define BOUND 3

typedef Sequencer {
  byte epoch;          /* that the round thread serves, or 0 */
  byte ingressEpoch;   /* that the ingress thread has last seen */
  byte state;
  byte client;
  byte token;
  byte challenges[2];  /* the newest of each client */
  byte fenceStep;      /* 0 until it is committed */
  bool isQueued;       /* the order waits in the ingress thread's queue */
  bool isStaged;       /* the thread has checked it, and not yet published it */
  bool isInLane;
  bool wantsRegistration  /* the registration gate */
}

Sequencer sequencers[2];
byte highestEpoch;
byte steps[MAX_STEPS];
byte lastStep;
byte finalStep;
byte challengeCount;
bool hasCanceled;

byte runningClient;
bool hasSuccessor;
byte bindCount;
bool hasSentBind[2];
byte bindToken[2 * BINDS + 2];   /* the second halves of the binds that were sent, by index */
byte bindClient[2 * BINDS + 2];
byte boundToken;       /* the last Bound that was sent to client 0 */
byte boundFence;
byte orderToken;       /* 0 until the order is sent */
bool isOrderSent;      /* it is in a gateway's buffer */
bool isOrderBusy;
byte orderStep;        /* at which the client has read it */

bool isBusyApplied, isResultLost, isUnregistered, isSessionStolen;
hidden byte stepIndex, holder;
hidden byte isRegistered, hasSuccessorFence;

#define self sequencers[seat]
#define isLeader (self.epoch == highestEpoch)
#define hasCapacity (lastStep < MAX_STEPS)

inline appendStep(kind) {
  if
  :: isLeader -> steps[lastStep] = kind; lastStep++
  :: else
  fi
}

/* Sets isRegistered as of the end of the log. */
inline readRegistration() {
  isRegistered = false;
  for (stepIndex : 0 .. lastStep - 1) {
    if
    :: steps[stepIndex] == FENCE_0 -> isRegistered = true
    :: steps[stepIndex] == FENCE_1 || steps[stepIndex] == CANCEL -> isRegistered = false
    :: else
    fi
  }
}

inline checkProperties() {
  isRegistered = false;
  hasSuccessorFence = false;
  for (stepIndex : 0 .. finalStep - 1) {
    if
    :: steps[stepIndex] == ORDER ->
       isBusyApplied = isOrderBusy;
       isUnregistered = !isRegistered
    :: steps[stepIndex] == CANCEL -> isRegistered = false
    :: else ->
       holder = steps[stepIndex] - FENCE_0;
       isRegistered = holder == 0;
       isSessionStolen = isSessionStolen || (hasSuccessorFence && holder != runningClient);
       hasSuccessorFence = hasSuccessorFence || (hasSuccessor && holder == runningClient)
    fi
  }
  isResultLost = orderStep != 0 && (orderStep > lastStep || steps[orderStep - 1] != ORDER);
  assert(!isBusyApplied);
  assert(!isResultLost);
  assert(!isUnregistered);
  assert(!isSessionStolen)
}

inline endSession() {
  self.state = UNBOUND;
  self.client = 0;
  self.token = 0;
  self.fenceStep = 0;
  self.isQueued = false
}

#ifdef NO_CHALLENGE
#define isAnswered(bind) true
#else
#define isAnswered(bind) (bindToken[bind] == self.challenges[bindClient[bind]])
#endif

inline clearChallenges() {
  self.challenges[0] = 0;
  self.challenges[1] = 0
}

inline acceptBind(bind) {
  endSession();
  self.state = DRAINING;
  self.client = bindClient[bind];
  self.token = bindToken[bind];
  clearChallenges()
}

#ifdef NO_TOKEN
#define isTokenValid true
#else
#define isTokenValid (orderToken == self.token)
#endif

#ifdef NO_DRAIN
#define isDrained true
#else
#define isDrained (!self.isInLane)
#endif

#ifdef NO_EPOCH_ACKNOWLEDGEMENT
#define isEndAcknowledged true
#else
#define isEndAcknowledged (self.ingressEpoch == 0)
#endif

#ifdef BOUND_BEFORE_FINAL
#define isFenceFinal true
#define fenceOfBound self.fenceStep
#else
#define isFenceFinal (isLeader && self.fenceStep <= finalStep)
#define fenceOfBound finalStep
#endif

/* The ingress thread does nothing else between a request's check and its publication. */
#define isServing (self.ingressEpoch != 0 && !self.isStaged)

proctype runSequencer(byte seat) {
  byte bind;
end:
  do
  /* An election, which adopts any log that has the final steps. */
  :: atomic {
       highestEpoch < EPOCHS && (highestEpoch + 1) % 2 == seat && self.epoch == 0 && isEndAcknowledged ->
       do
       :: lastStep > finalStep -> lastStep--; steps[lastStep] = 0
       :: break
       od;
       finalStep = lastStep;
       highestEpoch++;
       self.epoch = highestEpoch;
       self.isInLane = false;
       checkProperties()
     }
  :: d_step { self.epoch != 0 && !isLeader -> self.epoch = 0 }
  :: d_step { self.epoch != 0 && isLeader && finalStep < lastStep -> finalStep++; checkProperties() }

  /* The ingress thread sees another epoch. */
  :: d_step {
       self.ingressEpoch != self.epoch && !self.isStaged ->
       self.ingressEpoch = self.epoch;
       clearChallenges();
       endSession()
     }

  /* The first half of a bind gets a challenge. Only a running client answers it. */
  :: atomic {
       isServing && challengeCount < 2 * BINDS && bindCount < BINDS + 1 && (runningClient == 0 || !hasSentBind[1]) ->
       challengeCount++;
       self.challenges[runningClient] = challengeCount;
       bindToken[bindCount] = challengeCount;
       bindClient[bindCount] = runningClient;
       hasSentBind[runningClient] = true;
       bindCount++
     }
  :: atomic {
       isServing && bindCount > 0 ->
       select (bind : 0 .. bindCount - 1);
       if
       :: bindToken[bind] != 0 && isAnswered(bind) -> acceptBind(bind); bindToken[bind] = 0
       :: else
       fi;
       bind = 0
     }
  :: d_step {
       isServing && self.state == DRAINING && isDrained && self.epoch == self.ingressEpoch && hasCapacity ->
       self.state = FENCING;
       self.wantsRegistration = self.client == 0;
       appendStep(FENCE_0 + self.client);
       self.fenceStep = (isLeader -> lastStep : MAX_STEPS + 1)
     }
  :: d_step {
       isServing && self.state == FENCING && self.epoch == self.ingressEpoch && isFenceFinal ->
       self.state = BOUND;
       if
       :: self.client == 0 -> boundToken = self.token; boundFence = fenceOfBound
       :: else
       fi;
       self.fenceStep = 0
     }

  /* The order's way through the ingress thread and the lane. */
  :: d_step {
       isServing && isOrderSent && self.state == BOUND && isTokenValid ->
       isOrderSent = false;
       self.isQueued = true
     }
  :: d_step { isServing && self.isQueued -> self.isQueued = false; self.isStaged = true }
  :: d_step { self.isStaged -> self.isStaged = false; self.isInLane = true }
  :: d_step { self.isInLane -> self.isInLane = false }
  :: d_step {
       self.isInLane && self.epoch != 0 && hasCapacity ->
       self.isInLane = false;
       readRegistration();
#ifndef NO_REGISTRATION_GATE
       isRegistered = isRegistered || !self.wantsRegistration;
#else
       isRegistered = true;
#endif
       if
       :: isRegistered -> appendStep(ORDER)
       :: else
       fi
     }

  /* Cancel on disconnect. Timeouts are not modelled, so it can come at any time. */
  :: d_step {
       self.epoch != 0 && isLeader && !hasCanceled && hasCapacity ->
       hasCanceled = true;
       appendStep(CANCEL)
     }
  od
}

active proctype runClients() {
  if
  :: runningClient = 0
  :: runningClient = 1
  fi;
  atomic { run runSequencer(0); run runSequencer(1) }
end:
  do
  :: d_step { !hasSuccessor -> hasSuccessor = true; runningClient = 1 - runningClient }
  :: d_step {
       runningClient == 0 && boundToken != 0 && orderToken == 0 ->
       orderToken = boundToken;
       isOrderSent = true
     }
  /* After a later bind, the client reads the log through the fence. */
  :: d_step {
       runningClient == 0 && orderToken != 0 && boundToken > orderToken && !isOrderBusy && orderStep == 0 ->
       isOrderBusy = true;
       for (stepIndex : 0 .. lastStep - 1) {
         if
         :: stepIndex < boundFence && steps[stepIndex] == ORDER -> isOrderBusy = false; orderStep = stepIndex + 1
         :: else
         fi
       }
       checkProperties()
     }
  od
}
