/*
 * Fenceline's agreement on the first batch of the log: both paths, the opening, trims, and the
 * rejoin of a memory node with an empty or rolled-back disk, with lying replicas. README.md explains
 * the abstractions.
 *
 * One process picks any enabled step, so the search covers every interleaving, delay and crash.
 */

#ifndef NODES
#define NODES 3 /* memory nodes */
#endif
#ifndef LIARS
#define LIARS 2 /* f, of 2f + 1 replicas */
#endif
#ifndef EPOCHS
#define EPOCHS 2 /* epochs 1..EPOCHS have logs; epoch EPOCHS + 1 is only opened */
#endif
#ifndef FAST_EPOCHS
#define FAST_EPOCHS 3 /* bit e - 1 is set if epoch e is fast */
#endif
#ifndef LYING_LEADERS
#define LYING_LEADERS 3 /* bit e - 1 is set if epoch e has a lying leader, and f - 1 lying followers */
#endif
#ifndef INCARNATIONS
#define INCARNATIONS 1 /* processes that run with a correct leader's key */
#endif
#ifndef CAN_RESTART
#define CAN_RESTART 0 /* whether one memory node may lose its disk */
#endif
#ifndef CAN_ROLL_BACK
#define CAN_ROLL_BACK 0 /* whether one memory node may vote from a rolled-back disk instead */
#endif
#ifndef CAN_TRIM
#define CAN_TRIM 0
#endif
#ifndef MUTANT
#define MUTANT NO_MUTANT
#endif

mtype = {
  NO_MUTANT, SMALL_FAST_QUORUM, TOO_FEW_ECHOES, NO_FENCE, ONE_ROUND_RECOVERY, NO_ABSTENTION,
  UNKNOWN_AS_EMPTY, NO_TAIL_COPY, PARTIAL_TAIL_OPEN, CERTIFICATE_TRIMMED, CHECKPOINT_AS_FALLBACK,
  SHARED_EPOCH, DECIDE_ON_BACKUP_ECHOES, TOO_FEW_INTACT_PEERS, EPOCH_NOT_ADOPTED, EPOCH_NOT_SEALED,
  MAJORITY_READ_SET, VERIFIED_BY_FENCE, MAJORITY_OF_COPIES, ARBITRARY_TIE_BREAK
};

#define MAJORITY (NODES / 2 + 1)
#define FAST_QUORUM \
  (LIARS == 0 || MUTANT == SMALL_FAST_QUORUM -> MAJORITY : (2 * NODES - MAJORITY) / 2 + 1)
#define RECOVERY_QUORUM (MAJORITY + FAST_QUORUM - NODES)
#define INTACT_PEER_COUNT (MAJORITY - (MUTANT == TOO_FEW_INTACT_PEERS))
#define ECHO_QUORUM (MUTANT == TOO_FEW_ECHOES -> LIARS - 1 : LIARS)

/*
 * A log prefix is a certificate, optionally followed by batch 1 or 2; 0 is the empty prefix. A
 * certificate's base is empty, or is one batch that is either the tail or below the anchor.
 */
#define EMPTY_BASE 4
#define TAIL_BASE(batch) (4 + 4 * (batch))
#define ANCHORED_BASE(batch) (12 + 4 * (batch))
#define BATCH(p) ((p) % 4)
#define CERTIFICATE(p) ((p) - BATCH(p))
#define HAS_TAIL(p) ((p) >= TAIL_BASE(1) && (p) < ANCHORED_BASE(1))
#define BASE_HISTORY(p) ((p) < TAIL_BASE(1) -> 0 : (p) / 4 % 2 + 1)
#define HISTORY(p) ((p) >= ANCHORED_BASE(1) -> BASE_HISTORY(p) : BATCH(p))
#define EXTENDS(longer, p) ((p) != 0 && ((longer) == (p) || CERTIFICATE(longer) == (p)))
#define IS_OPEN(p) (!HAS_TAIL(p) || BATCH(p) != 0 || MUTANT == PARTIAL_TAIL_OPEN)
#define POSITION(e, p) (2 * (e) + (BATCH(p) != 0))
#define IS_IN(set, element) (((set) >> (element)) & 1)
#define IS_FAST(x) IS_IN(FAST_EPOCHS, (x) - 1)
#define HAS_LYING_LEADER(x) (LIARS > 0 && IS_IN(LYING_LEADERS, (x) - 1))

/* A deterministic block. SPIN forbids a jump, such as a loop exit, straight into a d_step. */
#define COMPUTE skip; d_step

typedef Node {
  byte epoch;
  bit grant_holder;
  byte abstains_below;
  byte sealed_below;     /* it takes no writes in lower epochs, because it has restarted */
  byte unverified_below; /* its regions of lower epochs may lack a suffix */
  bool has_restarted;
  byte checkpoint_epoch, checkpoint;
  byte log[EPOCHS + 1];
  byte confirmed[EPOCHS + 1]; /* the longest prefix that ECHO_QUORUM echo regions match */
}

typedef Epoch {
  byte certificates;              /* the set of CERTIFICATE / 4 that a correct replica signed */
  byte proposal[INCARNATIONS];    /* the one log that each process of a correct leader writes */
  byte decided_batch;
}

/* The last state of the restarted node's previous process. Readers may still hold its replies. */
#define PREVIOUS NODES
Node nodes[NODES + 1];
Epoch epochs[EPOCHS + 2];

/* The parameters of the current step: a node, an epoch, a set of nodes, a process and a prefix. */
byte n, e, members, incarnation, prefix;
bit prefers_last_candidate;
hidden byte member_count, other_base, i, j, k, count, stored_count, candidate, base, base_epoch, is_usable, temporary;

#define LOG 0
#define CONFIRMED 1
#define READ(node, region, x) (region == LOG -> nodes[node].log[x] : nodes[node].confirmed[x])

/* Sets count to the nodes whose `region` of epoch e has been seen to extend prefix. */
inline count_reports(region) {
  count = 0;
  for (i : 0 .. NODES - 1) {
    count = count + (EXTENDS(READ(i, region, e), prefix) ||
                     nodes[i].has_restarted && EXTENDS(READ(PREVIOUS, region, e), prefix))
  }
}

/* Sets count to the members whose `region` of epoch x extends p. */
inline count_members(region, x, p) {
  count = 0;
  for (i : 0 .. NODES) { count = count + (IS_IN(members, i) && EXTENDS(READ(i, region, x), p)) }
}

inline count_distinct_members() {
  member_count = 0;
  for (i : 0 .. NODES - 1) {
    member_count = member_count +
                   (IS_IN(members, i) || nodes[i].has_restarted && IS_IN(members, PREVIOUS))
  }
}

/* Sets members to a set of min_count to max_count nodes, or to 0. */
inline select_members(min_count, max_count) {
  select (members : 1 .. (MUTANT == ONE_ROUND_RECOVERY -> 2 : 1) * (1 << NODES) - 1);
  COMPUTE {
    count_distinct_members();
    members = (member_count >= min_count && member_count <= max_count -> members : 0)
  }
}

inline select_stored_prefix() {
  if
  :: prefix = nodes[n].log[e]
  :: prefix = CERTIFICATE(nodes[n].log[e])
  fi
}

/* ---- Steps of a memory node ---- */

inline enter_epoch() {
  select (e : nodes[n].epoch + 1 .. EPOCHS + 1);
  select (incarnation : 0 .. INCARNATIONS - 1);
  nodes[n].epoch = e;
  nodes[n].grant_holder = incarnation
}

/* A lying leader writes any certificate and batch to each node. A correct one writes one log. */
inline write_register() {
  e = nodes[n].epoch;
  select (incarnation : 0 .. INCARNATIONS - 1);
  if
  :: nodes[n].log[e] == 0 -> select (prefix : 1 .. 5); prefix = 4 * prefix
  :: nodes[n].log[e] == EMPTY_BASE -> select (prefix : EMPTY_BASE + 1 .. EMPTY_BASE + 2)
  :: HAS_TAIL(nodes[n].log[e]) ->
     prefix = CERTIFICATE(nodes[n].log[e]) + BASE_HISTORY(nodes[n].log[e])
  :: else
  fi;
  if
  :: HAS_LYING_LEADER(e) && IS_IN(epochs[e].certificates, prefix / 4) ->
     nodes[n].log[e] = prefix
  :: (incarnation == nodes[n].grant_holder || MUTANT == SHARED_EPOCH) &&
     (EXTENDS(epochs[e].proposal[incarnation], prefix) ||
      EXTENDS(prefix, epochs[e].proposal[incarnation])) ->
     nodes[n].log[e] = prefix;
     epochs[e].proposal[incarnation] = epochs[e].proposal[incarnation] | prefix
  :: else
  fi
}

/* Lying followers echo anything. A correct one echoes what it has read on a majority. */
inline write_echoes() {
  e = nodes[n].epoch;
  select_stored_prefix();
  COMPUTE {
    count_reports(LOG);
    if
    :: prefix > nodes[n].confirmed[e] &&
       (count >= MAJORITY || LIARS - HAS_LYING_LEADER(e) >= ECHO_QUORUM) ->
       nodes[n].confirmed[e] = prefix
    :: else
    fi
  }
}

inline adopt_highest_epoch() {
  for (i : 0 .. NODES - 1) {
    if
    :: IS_IN(members, i) && nodes[i].epoch > nodes[n].epoch -> nodes[n].epoch = nodes[i].epoch
    :: else
    fi
  }
}

/* The node loses its disk, and abstains up to the highest epoch of a majority of its peers. */
inline restart_node() {
  select_members(MAJORITY, MAJORITY);
  COMPUTE {
    if
    :: members != 0 && !IS_IN(members, n) ->
       swap_nodes(n, PREVIOUS);
       nodes[n].has_restarted = true;
       nodes[PREVIOUS].has_restarted = true;
       adopt_highest_epoch();
       nodes[n].abstains_below = (MUTANT == NO_ABSTENTION -> 0 : nodes[n].epoch + 1);
       nodes[n].sealed_below = nodes[n].abstains_below
    :: else
    fi
  }
}

/*
 * The site restarts, and the node's disk returns to a time at which it was in epoch e and had stored
 * `prefix` there. The node adopts and seals the highest epoch of a majority of its peers.
 */
inline roll_back_node() {
  select_members(INTACT_PEER_COUNT, INTACT_PEER_COUNT);
  if
  :: members != 0 && !IS_IN(members, n) ->
     select (e : 0 .. nodes[n].epoch);
     if
     :: e <= EPOCHS -> select_stored_prefix()
     :: true
     fi;
     if /* whether the echoes of that prefix are lost too */
     :: COMPUTE { restore_earlier_state(prefix) }
     :: COMPUTE { restore_earlier_state(CERTIFICATE(prefix)) }
     :: COMPUTE { restore_earlier_state(0) }
     fi
  :: else
  fi
}

inline restore_earlier_state(max_confirmed) {
  swap_nodes(n, PREVIOUS);
  nodes[n].has_restarted = true;
  nodes[PREVIOUS].has_restarted = true;
  nodes[n].epoch = e;
  for (k : 1 .. (e > EPOCHS -> EPOCHS : e)) {
    nodes[n].log[k] = (k < e -> nodes[PREVIOUS].log[k] : prefix);
    nodes[n].confirmed[k] = (k < e || nodes[PREVIOUS].confirmed[k] < max_confirmed
                             -> nodes[PREVIOUS].confirmed[k] : max_confirmed)
  }
  adopt_highest_epoch();
  nodes[n].unverified_below = nodes[n].epoch + 1;
  nodes[n].epoch = (MUTANT == EPOCH_NOT_ADOPTED -> e : nodes[n].epoch);
  nodes[n].sealed_below = (MUTANT == EPOCH_NOT_SEALED -> e : nodes[n].epoch) + 1
}

inline install_checkpoint() {
  nodes[n].checkpoint_epoch = e;
  nodes[n].checkpoint = prefix;
  for (k : 1 .. e) {
    if
    :: k < e || BATCH(prefix) != 0 || MUTANT == CERTIFICATE_TRIMMED ->
       nodes[n].log[k] = (nodes[n].epoch > k -> 0 : nodes[n].log[k]);
       nodes[n].confirmed[k] = (nodes[n].epoch > k -> 0 : nodes[n].confirmed[k])
    :: else
    fi
  }
  skip
}

/* ---- Steps of a learner ---- */

inline decide_prefix() {
  select (e : 1 .. EPOCHS);
  select_stored_prefix();
  COMPUTE {
    if
    :: IS_FAST(e) -> count_reports(LOG); is_usable = count >= FAST_QUORUM
    :: else ->
       count_reports(CONFIRMED);
       is_usable = count >= MAJORITY || MUTANT == DECIDE_ON_BACKUP_ECHOES && count > 0;
       count_reports(LOG);
       is_usable = is_usable && count >= MAJORITY
    fi;
    prefix = (is_usable && IS_OPEN(prefix) -> prefix : 0);
    if
    :: HISTORY(prefix) != 0 -> check_decision(); epochs[e].decided_batch = HISTORY(prefix)
    :: else
    fi
  }
  if
  :: CAN_TRIM && prefix != 0 &&
     POSITION(e, prefix) > POSITION(nodes[n].checkpoint_epoch, nodes[n].checkpoint) ->
     COMPUTE { install_checkpoint() }
  :: true
  fi
}

/* ---- Steps of a correct replica that opens epoch e on the nodes in members ---- */

inline raise_base(x, p) {
  if
  :: p != 0 && POSITION(x, p) + prefers_last_candidate > POSITION(base_epoch, base) ->
     base_epoch = x; base = p
  :: else
  fi
}

inline consider_candidate() {
  if
  :: IS_FAST(k) ->
     count_members(LOG, k, candidate);
     is_usable = count >= (MUTANT == MAJORITY_OF_COPIES -> member_count / 2 + 1 : RECOVERY_QUORUM)
  :: else -> count_members(CONFIRMED, k, candidate); is_usable = count > 0
  fi;
  if
  :: is_usable && IS_OPEN(candidate) -> raise_base(k, candidate)
  :: else
  fi
}

inline choose_base() {
  base_epoch = 0;
  base = 0;
  for (k : 1 .. e - 1) {
    for (j : 0 .. NODES) {
      candidate = CERTIFICATE(nodes[j].log[k]);
      consider_candidate();
      candidate = nodes[j].log[k];
      consider_candidate()
    }
  }
  for (j : 0 .. NODES) {
    if
    :: IS_IN(members, j) && (MUTANT != CHECKPOINT_AS_FALLBACK || base == 0) ->
       raise_base(nodes[j].checkpoint_epoch, nodes[j].checkpoint)
    :: else
    fi
  }
}

/* Sets prefix to the certificate. A batch is below the anchor if all members hold it. */
inline choose_anchor() {
  count_members(LOG, base_epoch, base);
  is_usable = count >= member_count || BATCH(base) == 0 || MUTANT == NO_TAIL_COPY;
  for (j : 0 .. NODES) {
    is_usable = is_usable || IS_IN(members, j) && HISTORY(nodes[j].checkpoint) != 0
  }
  prefix = (HISTORY(base) == 0 -> EMPTY_BASE
                                : (is_usable -> ANCHORED_BASE(HISTORY(base))
                                              : TAIL_BASE(HISTORY(base))))
}

inline certify_opening() {
  select (e : 1 .. EPOCHS + 1);
  select (incarnation : 0 .. INCARNATIONS - 1);
  select_members(MAJORITY, MAJORITY + CAN_ROLL_BACK);
  COMPUTE {
    for (j : 0 .. NODES) {
      members = (IS_IN(members, j) && nodes[j].epoch < e && MUTANT != NO_FENCE -> 0 : members)
    }
    skip
  }
  if
  :: members != 0 -> select (prefers_last_candidate : 0 .. CAN_ROLL_BACK); certify_base()
  :: else
  fi
}

inline certify_base() {
  COMPUTE {
    count_distinct_members();
    check_tie_break();
    choose_base();
    choose_anchor();
    is_usable = true;
    count = 0;
    for (j : 0 .. NODES) {
      if
      :: IS_IN(members, j) ->
         is_usable = is_usable &&
                     (nodes[j].abstains_below <= (base_epoch > 0 -> base_epoch : 1) ||
                      MUTANT == UNKNOWN_AS_EMPTY) &&
                     (nodes[j].unverified_below <= (base_epoch > 0 -> base_epoch : 1) ||
                      member_count > MAJORITY || MUTANT == MAJORITY_READ_SET ||
                      MUTANT == VERIFIED_BY_FENCE && nodes[j].unverified_below <= nodes[j].epoch);
         count = count + (nodes[j].epoch == e && nodes[j].sealed_below <= e &&
                          (nodes[j].grant_holder == incarnation || MUTANT == SHARED_EPOCH))
      :: else
      fi
    }
    if
    :: is_usable && e > EPOCHS -> epochs[e].certificates = 1 << (prefix / 4)
    :: is_usable && e <= EPOCHS && HAS_LYING_LEADER(e) ->
       epochs[e].certificates = epochs[e].certificates | 1 << (prefix / 4)
    :: is_usable && e <= EPOCHS && !HAS_LYING_LEADER(e) && count >= MAJORITY &&
       epochs[e].proposal[incarnation] == 0 ->
       epochs[e].certificates = epochs[e].certificates | 1 << (prefix / 4);
       epochs[e].proposal[incarnation] = prefix
    :: else
    fi
  }
}

/* ---- Properties ---- */

inline check_decision() {
  /* Agreement: no other batch is decided. */
  for (k : 1 .. EPOCHS) {
    assert(epochs[k].decided_batch == 0 || epochs[k].decided_batch == HISTORY(prefix))
  }
  /* Durability: a majority has stored the bytes of a decided batch. */
  stored_count = 0;
  for (i : 0 .. NODES - 1) {
    is_usable = HISTORY(nodes[i].checkpoint) != 0 ||
                nodes[i].has_restarted && HISTORY(nodes[PREVIOUS].checkpoint) != 0;
    for (k : 1 .. EPOCHS) {
      is_usable = is_usable || BATCH(nodes[i].log[k]) == HISTORY(prefix) ||
                  nodes[i].has_restarted && BATCH(nodes[PREVIOUS].log[k]) == HISTORY(prefix)
    }
    stored_count = stored_count + is_usable
  }
  assert(stored_count >= MAJORITY)
}

/* Witnesses of one read set sign one base. Either order of the candidates is safe. */
inline check_tie_break() {
  if
  :: MUTANT == ARBITRARY_TIE_BREAK ->
     choose_base();
     other_base = base;
     prefers_last_candidate = !prefers_last_candidate;
     choose_base();
     assert(base == other_base)
  :: else
  fi
}

/* Every certified base extends all that is decided in a lower epoch, also afterwards. */
inline check_certificates() {
  for (k : 1 .. EPOCHS) {
    for (j : k + 1 .. EPOCHS + 1) {
      for (i : 1 .. 5) {
        assert(epochs[k].decided_batch == 0 || !IS_IN(epochs[j].certificates, i) ||
               BASE_HISTORY(4 * i) == epochs[k].decided_batch)
      }
    }
  }
}

/* ---- Symmetry reduction: memory nodes are interchangeable, so they are kept sorted ---- */

#define SWAP(a, b, field) \
  temporary = nodes[a].field; nodes[a].field = nodes[b].field; nodes[b].field = temporary
#define SORT_KEY(x)                                                                         \
  (nodes[x].has_restarted << 29 | nodes[x].epoch << 26 | nodes[x].log[1] << 21 |            \
   nodes[x].log[EPOCHS] << 16 | nodes[x].confirmed[1] << 11 | nodes[x].confirmed[EPOCHS] << 6 | \
   nodes[x].checkpoint << 1 | nodes[x].grant_holder)

inline swap_nodes(a, b) {
  SWAP(a, b, epoch);
  SWAP(a, b, grant_holder);
  SWAP(a, b, abstains_below);
  SWAP(a, b, sealed_below);
  SWAP(a, b, unverified_below);
  SWAP(a, b, has_restarted);
  SWAP(a, b, checkpoint_epoch);
  SWAP(a, b, checkpoint);
  for (k : 1 .. EPOCHS) { SWAP(a, b, log[k]); SWAP(a, b, confirmed[k]) }
}

inline sort_nodes() {
  for (i : 0 .. NODES - 2) {
    for (j : i + 1 .. NODES - 1) {
      if
      :: SORT_KEY(j) < SORT_KEY(i) -> swap_nodes(i, j)
      :: else
      fi
    }
  }
}

#define IS_WRITABLE \
  (nodes[n].epoch > 0 && nodes[n].epoch <= EPOCHS && nodes[n].sealed_below <= nodes[n].epoch)

init {
  do
  :: atomic {
       select (n : 0 .. NODES - 1);
       if
       :: nodes[n].epoch <= EPOCHS -> enter_epoch()
       :: IS_WRITABLE -> write_register()
       :: IS_WRITABLE && !IS_FAST(nodes[n].epoch) -> write_echoes()
       :: CAN_RESTART && !nodes[PREVIOUS].has_restarted -> restart_node()
       :: CAN_ROLL_BACK && !nodes[PREVIOUS].has_restarted -> roll_back_node()
       :: decide_prefix()
       :: n == 0 -> certify_opening()
       fi;
       COMPUTE {
         check_certificates();
         sort_nodes();
         n = 0; e = 0; members = 0; incarnation = 0; prefix = 0; prefers_last_candidate = 0
       }
     }
  od
}
