/*
 * Two programs of one firm and its registration for cancel on disconnect (docs/protocol/ingress.md,
 * "Bind modes"). model/check runs it. bind.pml shows that binds are ordered by their fences, so a
 * bind is one transition here.
 *
 * Program 0 is a FIX session with cancel on disconnect. Program 1 is a binary client, a FIX Logon
 * without cancel on disconnect, or a FIX Logon that will be refused. Each has its own gateway,
 * whose cache can be arbitrarily stale, and which can become silent, lose its link or be killed.
 * A bind arrives at any time after it was sent, and an epoch can end at any time.
 *
 * The properties:
 *   isCancelLost          a bind of a FIX gateway ends the registration of resting orders, without
 *                         an accepted Logon
 *   isSuccessorChanged    a bind of an ended session changes a later session's registration, or
 *                         replaces that session
 *   isTimeoutRestarted    a refused Logon restarts the timeout
 *   isSessionStolen       a program takes the firm from one whose gateway is not silent, or a
 *                         refused Logon takes it from one whose link is open
 */

#ifndef EPOCHS
#define EPOCHS 3
#endif
#ifndef BINDS
#define BINDS 4
#endif

#define NONE 2

#define FIX_SESSION 0
#define BINARY_CLIENT 1
#define VALID_LOGON 2
#define REFUSED_LOGON 3

#define FIX_TIMEOUT 1
#define BINARY_TIMEOUT 2

#define NO_BIND 0
#define SET 1
#define TAKE_OVER 2
#define IF_UNUSED 3
#define CHANGE 4

#define UNBOUND 0
#define FENCED 1
#define BOUND 2
#define ENDED 3

typedef Program {
  byte kind;
  byte state;
  byte mode;            /* of the bind that is in transit */
  byte sentTimeout;
  byte boundTimeout;
  byte cachedTimeout;
  byte bindCount;
  bool hasBeenBound;
  bool isAccepted;      /* it has a session with the firm's program */
  bool hasSuccessor;    /* the other program was accepted later */
  bool isSilent;
  bool isEntitled;      /* the sequencer has bound it last, and its link has not closed */
}

Program programs[2];
byte epoch = 1;
byte loggedTimeout;
byte sessionHolder = NONE;
byte reservationHolder = NONE;
bool hasCoveredOrders;  /* orders of program 0 rest, and nothing has released them from the cancel */

bool isCancelLost, isSuccessorChanged, isTimeoutRestarted, isSessionStolen;

#define self programs[index]
#define other programs[1 - index]
#define requiredTimeout (self.kind == FIX_SESSION -> FIX_TIMEOUT : (self.kind == BINARY_CLIENT -> BINARY_TIMEOUT : 0))

#ifdef FIRST_BIND_SETS_TIMEOUT
#define firstMode SET
#elif defined(REFUSED_LOGON_TAKES_OVER)
#define firstMode TAKE_OVER
#else
#define firstMode (self.kind == REFUSED_LOGON -> IF_UNUSED : TAKE_OVER)
#endif

#ifdef REBIND_SETS_TIMEOUT
#define laterMode SET
#elif defined(REBIND_TAKES_OVER)
#define laterMode TAKE_OVER
#else
#define laterMode IF_UNUSED
#endif

#ifdef NO_RESERVATION
#define isHeldByOther (sessionHolder == 1 - index)
#else
#define isHeldByOther (sessionHolder == 1 - index || reservationHolder == 1 - index)
#endif

#ifdef CHANGE_WITHOUT_SESSION
#define isChangeRefused false
#else
#define isChangeRefused (self.mode == CHANGE && sessionHolder != index)
#endif

#ifdef KEPT_TIMEOUT_RESTARTS
#define restartsTimeout true
#else
#define restartsTimeout (self.mode == SET || self.mode == CHANGE)
#endif

inline releaseFirm() {
  sessionHolder = (sessionHolder == index -> NONE : sessionHolder);
  reservationHolder = (reservationHolder == index -> NONE : reservationHolder);
  self.isEntitled = false
}

inline sendBind(newMode, timeoutValue) {
  self.mode = newMode;
  self.sentTimeout = timeoutValue;
  self.state = UNBOUND;
  self.bindCount++
}

inline logFence() {
  self.boundTimeout = (self.mode == SET || self.mode == CHANGE -> self.sentTimeout : loggedTimeout);

  isSessionStolen = other.isEntitled && (!other.isSilent || self.kind == REFUSED_LOGON);
  isSuccessorChanged = self.hasSuccessor && self.kind != BINARY_CLIENT &&
    (self.boundTimeout != loggedTimeout || other.isEntitled);
  isCancelLost = hasCoveredOrders && self.boundTimeout == 0;
  isTimeoutRestarted = self.kind == REFUSED_LOGON && loggedTimeout != 0 && restartsTimeout;
  assert(!isCancelLost);
  assert(!isSuccessorChanged);
  assert(!isTimeoutRestarted);
  assert(!isSessionStolen);

  loggedTimeout = self.boundTimeout;
  sessionHolder = index;
  reservationHolder = index;
  other.isEntitled = false;
  self.isEntitled = true;
  self.state = FENCED;
  if
  :: self.kind == BINARY_CLIENT -> acceptSession(); hasCoveredOrders = false
  :: else
  fi
}

inline acceptSession() {
  self.isAccepted = true;
  self.hasSuccessor = false;
  other.hasSuccessor = other.hasBeenBound
}

proctype runProgram(byte index) {
end:
  do
  :: d_step { self.state != ENDED && self.cachedTimeout != loggedTimeout -> self.cachedTimeout = loggedTimeout }
  :: d_step { self.state != ENDED -> self.isSilent = !self.isSilent }

  :: d_step {
       self.state == UNBOUND && self.mode == NO_BIND && self.bindCount < BINDS ->
       if
       :: self.kind == BINARY_CLIENT -> sendBind(SET, BINARY_TIMEOUT)
       :: self.kind != BINARY_CLIENT && !self.hasBeenBound -> sendBind(firstMode, self.cachedTimeout)
       :: else -> sendBind(laterMode, self.boundTimeout)
       fi
     }
  :: d_step {
       self.state == BOUND && self.kind != REFUSED_LOGON && self.boundTimeout != requiredTimeout &&
       (self.isAccepted || self.kind == FIX_SESSION) && self.bindCount < BINDS ->
       sendBind(CHANGE, requiredTimeout)
     }

  /* The sequencer takes the bind. */
  :: d_step {
       self.mode != NO_BIND ->
       if
       :: isChangeRefused || (isHeldByOther && (!other.isSilent || self.mode == IF_UNUSED))
       :: else -> logFence()
       fi;
       self.mode = NO_BIND;
       self.sentTimeout = 0
     }

  /* The cache reaches the fence, and so shows each earlier session of the other program. */
  :: d_step {
       self.state == FENCED ->
       self.hasBeenBound = true;
       if
       :: self.hasSuccessor -> self.state = ENDED; releaseFirm()
       :: else -> self.state = BOUND
       fi
     }

  /* An accepted Logon first cancels the orders of the lost session. */
  :: d_step {
       self.state == BOUND && sessionHolder == index && !self.isAccepted &&
       self.kind != REFUSED_LOGON && (self.kind == VALID_LOGON || self.boundTimeout == FIX_TIMEOUT) ->
       acceptSession();
       hasCoveredOrders = self.kind == FIX_SESSION && loggedTimeout == FIX_TIMEOUT
     }

  /* The gateway learns of the end of its binding, at any later time. */
  :: d_step {
       (self.state == BOUND || self.state == FENCED) && (sessionHolder != index || loggedTimeout != self.boundTimeout) ->
       self.hasBeenBound = true;
       self.state = UNBOUND
     }

  /* Its link closes, or it is killed. */
  :: d_step { self.state != ENDED && self.mode == NO_BIND -> releaseFirm() }
  :: d_step { self.state != ENDED -> self.state = ENDED; self.mode = NO_BIND; releaseFirm() }
  od
}

active proctype runVenue() {
  atomic {
    if
    :: programs[1].kind = BINARY_CLIENT
    :: programs[1].kind = VALID_LOGON
    :: programs[1].kind = REFUSED_LOGON
    fi;
    run runProgram(0);
    run runProgram(1)
  }
end:
  do
  :: d_step { epoch < EPOCHS -> epoch++; sessionHolder = NONE }
  /* Cancel on disconnect. Timeouts are not modelled, so it can come at any time. */
  :: d_step { loggedTimeout != 0 -> loggedTimeout = 0; hasCoveredOrders = false; sessionHolder = NONE }
  od
}
