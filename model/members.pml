/*
 * Two operator hosts change the member list at once. Each clock shows any time, a command can be
 * killed at any step, and each message can be lost. A list has the server id of one member and the
 * count of the operator's keys, which every host may use. Three replicas stand for the five.
 *
 * COMMANDS bounds the commands of both hosts together.
 */
#define REPLICAS 3
#define QUORUM 2
#define HOSTS 2

/* A version is a round, a time of one bit, and 1 for the round's change. */
#define ROUND 4

typedef List {
  byte version;
  byte id;
  byte keyCount
}

List replicas[REPLICAS];
byte commandCount;

bool isIdLowered;
bool isChangeUnknown;
bool isRepetitionLost;

#define max(a, b) ((a) > (b) -> (a) : (b))
#define highestId max(replicas[0].id, max(replicas[1].id, replicas[2].id))
#define countHolders(list) ((replicas[0].id >= list.id && replicas[0].keyCount >= list.keyCount) \
  + (replicas[1].id >= list.id && replicas[1].keyCount >= list.keyCount) \
  + (replicas[2].id >= list.id && replicas[2].keyCount >= list.keyCount))
#define countBits(mask) ((mask & 1) + (mask >> 1 & 1) + (mask >> 2 & 1))

#ifdef LATER_KEY_WINS
#define supersedes(a, b) (a.keyCount > b.keyCount || (a.keyCount == b.keyCount && a.id >= b.id && a.version > b.version))
#elif defined(LATER_KEY_LOWERS_VERSION)
#define supersedes(a, b) (a.keyCount >= b.keyCount && a.id >= b.id && (a.keyCount > b.keyCount || a.version > b.version))
#else
#define supersedes(a, b) (a.keyCount >= b.keyCount && a.id >= b.id && a.version > b.version)
#endif

#ifdef COMPARE_VERSIONS
#define isEqual(a, b) (a.version == b.version)
#else
#define isEqual(a, b) (a.version == b.version && a.id == b.id && a.keyCount == b.keyCount)
#endif

inline readList(index) {
  own.version = max(own.version, replicas[index].version);
  own.id = max(own.id, replicas[index].id);
  own.keyCount = max(own.keyCount, replicas[index].keyCount);
  answers = answers | 1 << index
}

inline sendList(index) {
  if
  :: supersedes(own, replicas[index]) ->
     isIdLowered = own.id < replicas[index].id;
     assert(!isIdLowered);
     replicas[index].version = own.version;
     replicas[index].id = own.id;
     replicas[index].keyCount = own.keyCount
  :: else
  fi;
  answers = answers | isEqual(own, replicas[index]) << index
}

inline endCommand() {
  phase = IDLE;
  answers = 0;
  earlierId = 0;
  own.version = 0;
  own.id = 0;
  own.keyCount = 0
}

inline startRound(time) {
  own.version = (own.version / ROUND + 1) * ROUND + 2 * time;
#ifndef SKIP_ROUND_QUORUM
  answers = 0;
#endif
  phase = SYNCHRONIZE
}

inline proposeChange(isRotation) {
  own.version++;
  own.keyCount = own.keyCount + isRotation;
  own.id = (isRotation -> own.id : own.version);
  isRepetitionLost = !isRotation && own.id <= earlierId;
  assert(!isRepetitionLost);
  answers = 0;
  phase = PUBLISH
}

mtype = { IDLE, COLLECT, SYNCHRONIZE, PUBLISH }

#define isSending (phase == SYNCHRONIZE || phase == PUBLISH)
#define hasQuorum(expectedPhase) (phase == expectedPhase && countBits(answers) >= QUORUM)

active [HOSTS] proctype host() {
  List own;
  mtype phase = IDLE;
  byte answers;
  byte earlierId; /* the highest id at any replica when the command began */
end:
  do
  :: d_step { phase == IDLE && commandCount < COMMANDS -> commandCount++; earlierId = highestId; phase = COLLECT }
  :: d_step { phase != IDLE -> endCommand() }
  :: d_step { phase == COLLECT -> readList(0) }
  :: d_step { phase == COLLECT -> readList(1) }
  :: d_step { phase == COLLECT -> readList(2) }
  :: d_step { hasQuorum(COLLECT) -> startRound(0) }
  :: d_step { hasQuorum(COLLECT) -> startRound(1) }
  :: d_step { isSending -> sendList(0) }
  :: d_step { isSending -> sendList(1) }
  :: d_step { isSending -> sendList(2) }
  :: d_step { hasQuorum(SYNCHRONIZE) -> proposeChange(0) }
  :: d_step { hasQuorum(SYNCHRONIZE) -> proposeChange(1) }
  :: d_step { hasQuorum(PUBLISH) -> isChangeUnknown = countHolders(own) < QUORUM; assert(!isChangeUnknown); endCommand() }
  od
}
