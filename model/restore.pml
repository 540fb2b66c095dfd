/*
 * The restore id, from the second restore of one backup until its first step is final.
 *
 * An id has one entry for each replica. An entry is NONE, or the random value that the FIRST, the
 * SECOND or a REPEATED run of `restore` drew for that directory. Equal values for one replica are
 * the same value; the model omits collisions. A log is the backup's, followed by the first epoch of
 * one of the two restores, and possibly by its steps.
 *
 * election.pml has the promises and votes. Here every election sees all five disks, as one after a
 * restore must, and tolerates two that count as empty. It can be interrupted after any grant, and
 * each grant and append can reach any replica in any order.
 *
 * With the option MIXED_IDS, a sequencer of release 0.6.0 has finalized a step of the second restore.
 * It has left the ids as they were, so each disk has one of either restore. A replica with that
 * restore's first epoch is a member, and keeps its state, whatever its id is.
 */

#ifdef EMPTY_HOLDERS
#define MIXED_IDS
#endif

#ifndef FAULTS
#define FAULTS 2 /* disks that are wiped, rolled back, restored again or from the first restore */
#endif

#define REPLICAS 5
#define QUORUM 3

#define NONE 0
#define FIRST 1
#define SECOND 2
#define REPEATED 3

#define entryOf(id, x) (((id) >> 2 * (x)) & 3)
#define createId(x, value) ((value) << 2 * (x))
#define FIRST_ID 341 /* FIRST in each entry */
#define sumOverReplicas(f) (f(0) + f(1) + f(2) + f(3) + f(4))

typedef Disk {
  unsigned id : 10;
  unsigned firstEpoch : 2; /* NONE, FIRST or SECOND */
  bit hasSteps;
  bit isEmpty;
  bit isMember /* of the current election */
}

Disk disks[REPLICAS];
short electedId; /* 0 without a candidate or a leader */
byte grantMask, faultCount, r;
bool isLeading, isStepFinal, adoptsFirstRestore, losesFinalStep, lacksQuorum;
hidden int i, j, agreementCount, conflictCount, selectedId, memberCount;

#define self disks[r]
#define hasSecondEpoch(x) (disks[x].firstEpoch == SECOND && !disks[x].isEmpty)
#define hasSecondSteps(x) (disks[x].firstEpoch == SECOND && disks[x].hasSteps)
#define lacksGrant(x) (disks[x].isMember && (grantMask & 1 << (x)) == 0)

inline compareIds(left, right) {
  agreementCount = 0;
  conflictCount = 0;
  for (j : 0 .. REPLICAS - 1) {
    if
    :: entryOf(left, j) == NONE || entryOf(right, j) == NONE -> skip
    :: else ->
       agreementCount = agreementCount + (entryOf(left, j) == entryOf(right, j));
       conflictCount = conflictCount + (entryOf(left, j) != entryOf(right, j))
    fi
  }
  skip
}

#if defined(IGNORE_IDS)
#define idsDiffer false
#elif defined(ANY_AGREEMENT)
#define idsDiffer (conflictCount > 0 && agreementCount == 0)
#else
#define idsDiffer (conflictCount > 0 && conflictCount >= agreementCount)
#endif

/* Each disk contributes only its own entry, so that a minority cannot impose its id. */
inline selectId() {
  selectedId = 0;
  for (i : 0 .. REPLICAS - 1) {
#ifdef COPY_ID
    selectedId = (selectedId == 0 || disks[i].firstEpoch != NONE -> disks[i].id : selectedId)
#else
    selectedId = selectedId | (disks[i].isEmpty -> 0 : createId(i, entryOf(disks[i].id, i)))
#endif
  }
  skip
}

#ifdef MIXED_IDS
#define isHolder(x) (disks[x].firstEpoch == SECOND)

/* Each entry is that of the first holder that has one. */
inline mergeHolderIds() {
  selectedId = 0;
  for (i : 0 .. REPLICAS - 1) {
    for (j : 0 .. REPLICAS - 1) {
      selectedId = selectedId |
        (isHolder(i) && entryOf(selectedId, j) == NONE -> createId(j, entryOf(disks[i].id, j)) : 0)
    }
  }
  skip
}

inline beginElection() {
  mergeHolderIds();
  memberCount = 0;
  for (i : 0 .. REPLICAS - 1) {
    compareIds(disks[i].id, selectedId);
    disks[i].isMember = isHolder(i) || !idsDiffer && !disks[i].hasSteps;
    memberCount = memberCount + (disks[i].isMember && !disks[i].isEmpty)
  }
  electedId = selectedId;
  lacksQuorum = memberCount < QUORUM;
  assert(!lacksQuorum);
  grantMask = 0;
  isLeading = false
}
#else
#define isHolder(x) false

inline beginElection() {
  selectId();
  memberCount = 0;
  for (i : 0 .. REPLICAS - 1) {
    compareIds(disks[i].id, selectedId);
    disks[i].isMember = !idsDiffer;
    memberCount = memberCount + (disks[i].isMember && !disks[i].isEmpty)
  }
  /* A member with the first epoch keeps its id. A replica without an entry gets a new one. */
  electedId = 0;
  for (i : 0 .. REPLICAS - 1) {
    electedId = electedId |
      createId(i, (disks[i].isMember && !disks[i].isEmpty -> entryOf(disks[i].id, i) : REPEATED))
  }
  for (i : 0 .. REPLICAS - 1) {
    electedId = (disks[i].isMember && disks[i].firstEpoch != NONE -> disks[i].id : electedId)
  }
  lacksQuorum = memberCount < QUORUM;
  assert(!lacksQuorum);
  grantMask = 0;
  isLeading = false
}
#endif

inline grantEpoch() {
  compareIds(self.id, electedId);
  self.id = (idsDiffer -> self.id : electedId);
  grantMask = grantMask | 1 << r
}

inline adoptLog() {
  losesFinalStep = isStepFinal;
  for (i : 0 .. REPLICAS - 1) {
    /* A holder's log is higher than that of any other member. */
    adoptsFirstRestore = adoptsFirstRestore ||
      disks[i].isMember && disks[i].firstEpoch == FIRST && (disks[i].hasSteps || sumOverReplicas(isHolder) == 0);
    losesFinalStep = losesFinalStep && !(disks[i].isMember && hasSecondSteps(i))
  }
  assert(!adoptsFirstRestore);
  assert(!losesFinalStep);
  isLeading = true
}

/* A replica stores another id only after it has truncated the blocks of its own. */
inline joinEpoch() {
  compareIds(self.id, electedId);
#ifdef EMPTY_HOLDERS
  self.isEmpty = self.isEmpty || idsDiffer;
#else
  self.isEmpty = self.isEmpty || idsDiffer && !isHolder(r);
#endif
#ifndef STORE_ID_BEFORE_TRUNCATION
  self.firstEpoch = (self.firstEpoch == FIRST -> NONE : self.firstEpoch);
#endif
  self.id = electedId
}

/* A fault ends the election, because its ballots end with their connections. */
inline replaceDisk(newId, newFirstEpoch, newHasSteps, newIsEmpty) {
  faultCount++;
  self.id = newId;
  self.firstEpoch = newFirstEpoch;
  self.hasSteps = newHasSteps;
  self.isEmpty = newIsEmpty;
  electedId = 0;
  isLeading = false
}

#define transition(guard, action) :: d_step { guard -> action; r = 0 }
#define mayFail (faultCount < FAULTS)
#define hasJoined (isLeading && self.id == electedId && self.firstEpoch != FIRST)

active proctype cluster() {
  d_step {
    for (i : 0 .. REPLICAS - 1) {
      disks[i].id = createId(i, SECOND)
    }
    skip
  }
#ifdef MIXED_IDS
  atomic {
    for (r : 0 .. REPLICAS - 1) {
      self.firstEpoch = SECOND;
      self.hasSteps = 1;
      if
      :: skip
      :: self.id = FIRST_ID
      fi
    }
    r = 0;
    isStepFinal = true
  }
#endif
end:
  do
  :: atomic {
       if
       :: r = 0
       :: r = 1
       :: r = 2
       :: r = 3
       :: r = 4
       fi;
       if
       transition(r == 0, beginElection())
       transition(electedId != 0 && !isLeading && lacksGrant(r), grantEpoch())
       transition(r == 0 && electedId != 0 && !isLeading && sumOverReplicas(lacksGrant) == 0, adoptLog())
       transition(isLeading && !(self.firstEpoch == FIRST && self.hasSteps), joinEpoch())
       transition(hasJoined, self.firstEpoch = SECOND)
       transition(hasJoined && self.firstEpoch == SECOND && sumOverReplicas(hasSecondEpoch) >= QUORUM,
                  self.hasSteps = 1; isStepFinal = isStepFinal || sumOverReplicas(hasSecondSteps) >= QUORUM)

       transition(mayFail, replaceDisk(0, NONE, 0, 1))
       transition(mayFail, replaceDisk(createId(r, SECOND), NONE, 0, 0))
       transition(mayFail, replaceDisk(createId(r, REPEATED), NONE, 0, 0))
       transition(mayFail && self.firstEpoch == SECOND, replaceDisk(self.id, NONE, 0, self.isEmpty))
       transition(mayFail, replaceDisk(createId(r, FIRST), NONE, 0, 0))
       transition(mayFail, replaceDisk(FIRST_ID, NONE, 0, 0))
       transition(mayFail, replaceDisk(FIRST_ID, FIRST, 0, 0))
       transition(mayFail, replaceDisk(FIRST_ID, FIRST, 1, 0))
       :: else -> r = 0
       fi
     }
  od
}
