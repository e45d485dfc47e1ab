/*
 * One client's orders across moves, repairs and a second process with the same key. Replica 0 is a
 * correct ingress and replica 1 lies. README.md explains the abstractions.
 *
 * Whatever a process has sent stays available for ever, so the search covers loss, duplication,
 * reordering and withheld moves.
 */

#ifndef ORDERS
#define ORDERS 2
#endif
#ifndef MOVES
#define MOVES 3 /* per process */
#endif
#ifndef PROCESSES
#define PROCESSES 1 /* process p opens session p + 1, and its predecessor keeps running */
#endif
#ifndef FORGERIES
#define FORGERIES 2
#endif
#ifndef LEADER_LIES
#define LEADER_LIES 0 /* a lying leader writes anything under any ingress's name */
#endif
#ifndef MUTANT
#define MUTANT NO_MUTANT
#endif

mtype = {
  NO_MUTANT, STALE_MOVE_APPLIES, TOKEN_IN_ANY_BUNDLE, NO_BINDING,
  RESEND_WITHOUT_QUERY, SEQUENCE_PROVES_DELIVERY, OLD_SESSION_MOVES
};

#define CORRECT 0
#define LIAR 1
#define SEQUENCES (MOVES + ORDERS + FORGERIES + 2)
#define MOVE_ID(p, m) ((p) * MOVES + (m) - 1)
/* The digest after move m and k of the client's own entries. */
#define DIGEST(p, m, k) (1 + MOVE_ID(p, m) * (ORDERS + 1) + (k))
#define FORGED_DIGEST 255

/* What the processes have sent. The entries after a move hold consecutive orders, one each. */
bit move_ingress[PROCESSES * MOVES];
byte entry_count[PROCESSES * MOVES];
byte first_order[PROCESSES * MOVES];

/* The processes. */
byte issued_move[PROCESSES];
byte active_move[PROCESSES];
byte active_sequence[PROCESSES];

/* The replicated state. */
byte session, move_number, digest, delivered_count, forgery_count;
bit ingress;
byte next_sequence[PROCESSES];
byte attested_digest[PROCESSES * SEQUENCES];
byte delivered_at_opening[PROCESSES];

byte p, m, k, sequence;
bit bundle;

inline append_entry(new_digest) {
  digest = new_digest;
  attested_digest[(session - 1) * SEQUENCES + next_sequence[session - 1]] = digest;
  next_sequence[session - 1]++
}

#define HAS_SPACE(p) (next_sequence[p] < SEQUENCES)
/* A liar reads every bundle, so it can copy any move or entry into its own. */
#define CAN_CARRY (LEADER_LIES || bundle == LIAR || bundle == move_ingress[MOVE_ID(p, m)])
#define IS_BOUND (session > 0 && (bundle == ingress || MUTANT == NO_BINDING))
/* The client's newest move is applied, and names the correct ingress. */
#define IS_PROTECTED \
  (!LEADER_LIES && session > 0 && move_number == issued_move[session - 1] && \
   move_ingress[MOVE_ID(session - 1, move_number)] == CORRECT)

inline apply_move() {
  if
  :: session == p -> session++; delivered_at_opening[p] = delivered_count
  :: else -> assert(!IS_PROTECTED); session = p + 1
  fi;
  move_number = m;
  ingress = bundle;
  append_entry(DIGEST(p, m, 0))
}

/* The newest move of process p is attested at `sequence`. */
inline resolve_entries() {
  if
  :: active_move[p] == 0 -> k = delivered_at_opening[p] + 1
  :: else ->
    m = active_move[p];
    k = 0;
    do
    :: MUTANT != RESEND_WITHOUT_QUERY && k < entry_count[MOVE_ID(p, m)] &&
       active_sequence[p] + k + 1 < sequence &&
       (attested_digest[p * SEQUENCES + active_sequence[p] + k + 1] == DIGEST(p, m, k + 1) ||
        MUTANT == SEQUENCE_PROVES_DELIVERY) -> k++
    :: else -> break
    od;
    k = first_order[MOVE_ID(p, m)] + k
  fi;
  /* The client reports the orders below k as committed, and sends the others again. */
  assert(k - 1 == (session == p + 1 -> delivered_count : delivered_at_opening[PROCESSES - 1]));
  active_move[p] = issued_move[p];
  active_sequence[p] = sequence;
  first_order[MOVE_ID(p, active_move[p])] = k
}

active proctype run_steps() {
end:
  do
  :: atomic {
      select(p : 0 .. PROCESSES - 1);
      select(m : 1 .. MOVES);
      select(k : 0 .. ORDERS - 1);
      select(sequence : 0 .. SEQUENCES - 1);
      if :: bundle = CORRECT :: bundle = LIAR fi;
      if
      :: issued_move[p] < MOVES && session >= p ->
        issued_move[p]++;
        move_ingress[MOVE_ID(p, issued_move[p])] = bundle
      :: active_move[p] < issued_move[p] &&
         attested_digest[p * SEQUENCES + sequence] == DIGEST(p, issued_move[p], 0) ->
        resolve_entries()
      :: active_move[p] > 0 && active_move[p] == issued_move[p] &&
         first_order[MOVE_ID(p, active_move[p])] + entry_count[MOVE_ID(p, active_move[p])] <= ORDERS ->
        entry_count[MOVE_ID(p, active_move[p])]++
      :: m <= issued_move[p] && CAN_CARRY && HAS_SPACE(p) &&
         (bundle == move_ingress[MOVE_ID(p, m)] || MUTANT == TOKEN_IN_ANY_BUNDLE) &&
         (session == p || session > p + 1 && MUTANT == OLD_SESSION_MOVES ||
          session == p + 1 && (m > move_number || MUTANT == STALE_MOVE_APPLIES)) ->
        apply_move()
      :: k < entry_count[MOVE_ID(p, m)] && CAN_CARRY && IS_BOUND && HAS_SPACE(p) &&
         digest == DIGEST(p, m, k) ->
        delivered_count++;
        assert(delivered_count == first_order[MOVE_ID(p, m)] + k);
        append_entry(DIGEST(p, m, k + 1))
      :: forgery_count < FORGERIES && (LEADER_LIES || bundle == LIAR) && IS_BOUND &&
         HAS_SPACE(session - 1) ->
        assert(!IS_PROTECTED);
        forgery_count++;
        append_entry(FORGED_DIGEST)
      :: else
      fi;
      p = 0; m = 0; k = 0; sequence = 0; bundle = 0
    }
  od
}
