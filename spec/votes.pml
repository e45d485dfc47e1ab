/*
 * The votes against one term's leader, with 3 correct replicas. Liars can give or withhold their two
 * votes, so one correct vote can depose a correct leader, and a lying one needs all three.
 * README.md explains the abstractions.
 *
 * A timer expires only when no other step is left, which is what a fair deadline means. As in
 * LeaderMonitor, an ingress relays before it votes, and a vote lasts only while a bundle is late.
 */

#ifndef LEADER_LIES
#define LEADER_LIES 0
#endif
#ifndef MUTANT
#define MUTANT NO_MUTANT
#endif

mtype = {
  NO_MUTANT, NO_RELAY, NO_SIGNING_TERM, RELAY_UNVERIFIED, LEADER_DROPS_DUPLICATES,
  FOREIGN_BYTES_EARN_A_VOTE, UNSIGNED_COPY_COUNTS, ANY_DECISION_STOPS_TIMERS
};

#define CORRECT 3
/* Bundle r is that of correct ingress r. The liars have one with an invalid signature. */
#define INVALID_BUNDLE CORRECT
#define ALL_CORRECT ((1 << CORRECT) - 1)
#define BIT(index) (1 << (index))

/* Per replica, as masks of bundles: those that it times, and those that the leader has yet to handle. */
byte timed[CORRECT];
byte in_transit[CORRECT];
/* Per replica: the signed bundles of its peers that it has yet to receive. */
byte offered[CORRECT] = BIT(INVALID_BUNDLE);
/* Masks of replicas. */
byte unsent = ALL_CORRECT, decided, relayed, votes, saw_foreign_bytes, signing, signing_in_log;
bit has_second_process;
byte replica, bundle, peer;

inline submit_bundle() {
  timed[replica] = timed[replica] | BIT(bundle);
  in_transit[replica] = in_transit[replica] | BIT(bundle)
}

inline stop_timers() {
  for (peer : 0 .. CORRECT - 1) {
    timed[peer] = (MUTANT == ANY_DECISION_STOPS_TIMERS -> 0 : timed[peer] & ~BIT(bundle));
    votes = votes & ~(timed[peer] -> 0 : BIT(peer))
  }
}

inline decide_bundle() {
  if
  :: bundle != INVALID_BUNDLE &&
     !(MUTANT == LEADER_DROPS_DUPLICATES && (decided & BIT(bundle))) ->
    decided = decided | BIT(bundle);
    signing_in_log = signing_in_log | (signing & BIT(bundle));
    stop_timers()
  :: else
  fi
}

/* The replica finds entries under its name that it did not bundle, and submits a new bundle. */
inline find_foreign_bytes() {
  saw_foreign_bytes = saw_foreign_bytes | BIT(replica);
  if
  :: MUTANT == FOREIGN_BYTES_EARN_A_VOTE -> votes = votes | BIT(replica)
  :: MUTANT == NO_SIGNING_TERM
  :: else ->
    signing = signing | BIT(replica);
    unsent = unsent | BIT(replica);
    decided = decided & ~BIT(replica);
    relayed = relayed & ~BIT(replica)
  fi
}

#define IS_QUIET \
  (!unsent && !(in_transit[0] | in_transit[1] | in_transit[2] | offered[0] | offered[1] | offered[2]))
#define HAS_TIMER(r) (timed[r] && !((votes & BIT(r)) && !(timed[r] & BIT(r) & ~relayed)))

active proctype run_steps() {
end:
  do
  :: atomic {
      select(replica : 0 .. CORRECT - 1);
      select(bundle : 0 .. INVALID_BUNDLE);
      if
      :: bundle == replica && (unsent & BIT(replica)) ->
        unsent = unsent & ~BIT(replica);
        submit_bundle()
      :: offered[replica] & BIT(bundle) ->
        offered[replica] = offered[replica] & ~BIT(bundle);
        if
        :: bundle != INVALID_BUNDLE || MUTANT == RELAY_UNVERIFIED -> submit_bundle()
        :: else
        fi
      /* A liar repeats a signed bundle that is already decided. */
      :: bundle != replica && (decided & signing & ~relayed & BIT(bundle)) ->
        relayed = relayed | BIT(bundle);
        offered[replica] = offered[replica] | BIT(bundle)
      :: in_transit[replica] & BIT(bundle) ->
        in_transit[replica] = in_transit[replica] & ~BIT(bundle);
        if
        :: decide_bundle()
        /* The leader drops the bundle, or decides a copy without the signing term. */
        :: LEADER_LIES
        :: LEADER_LIES && MUTANT == UNSIGNED_COPY_COUNTS && (signing & BIT(bundle)) ->
          decided = decided | BIT(bundle);
          stop_timers()
        fi
      :: LEADER_LIES && !(saw_foreign_bytes & BIT(replica)) -> find_foreign_bytes()
      /* A second process with the replica's key has a bundle decided. */
      :: !LEADER_LIES && !has_second_process && !(saw_foreign_bytes & BIT(replica)) ->
        has_second_process = 1;
        find_foreign_bytes()
      :: IS_QUIET && HAS_TIMER(replica) ->
        if
        :: timed[replica] & BIT(replica) & ~relayed ->
          relayed = relayed | BIT(replica);
          for (peer : 0 .. CORRECT - 1) {
            offered[peer] = offered[peer] | (peer == replica || MUTANT == NO_RELAY -> 0 : BIT(replica))
          }
        :: else -> votes = votes | BIT(replica)
        fi
      /* At the end, the leader is deposed, or has served every ingress and can forge no more. */
      :: IS_QUIET && !HAS_TIMER(0) && !HAS_TIMER(1) && !HAS_TIMER(2) ->
        assert(votes == ALL_CORRECT || decided == ALL_CORRECT && signing_in_log == saw_foreign_bytes)
      :: else
      fi;
      assert(LEADER_LIES || votes == 0);
      replica = 0; bundle = 0; peer = 0
    }
  od
}
