/*
 * A client's read of the latest slot, through an ingress that may lie, with 3 correct replicas and 2
 * liars. README.md explains the abstractions.
 */

#ifndef SLOTS
#define SLOTS 2
#endif
#ifndef MUTANT
#define MUTANT NO_MUTANT
#endif

mtype = { NO_MUTANT, NO_FRESH_READ, READ_BEFORE_NONCE, LOWEST_STATEMENT, NO_CONFIRMATION };

#define CORRECT 3
#define NONE 255

byte decided_count;
byte applied_count[CORRECT];
/* The base of each replica's fresh read, and the statement that it has MACed with the nonce. */
byte read_base[CORRECT] = NONE;
byte statement[CORRECT] = NONE;
/* The slots that were decided when the client drew its nonce; any of them may be acknowledged. */
byte decided_at_start = NONE;
byte replica, lie, result;

active proctype run_steps() {
end:
  do
  :: atomic {
      select(replica : 0 .. CORRECT - 1);
      if
      :: decided_count < SLOTS -> decided_count++
      :: applied_count[replica] < decided_count -> applied_count[replica]++
      /* A restart, or a second process with the replica's key. */
      :: applied_count[replica] = 0; read_base[replica] = NONE
      :: decided_at_start == NONE -> decided_at_start = decided_count
      :: decided_at_start != NONE || MUTANT == READ_BEFORE_NONCE ->
        read_base[replica] = (MUTANT == NO_FRESH_READ -> 0 : decided_count)
      :: decided_at_start != NONE && read_base[replica] != NONE &&
         applied_count[replica] >= read_base[replica] ->
        statement[replica] = applied_count[replica]
      /* The weakest witness quorum: one correct statement, and both liars'. */
      :: statement[replica] != NONE ->
        select(lie : 0 .. SLOTS + 1);
        result = ((lie > statement[replica]) != (MUTANT == LOWEST_STATEMENT)
                  -> lie : statement[replica]);
        select(replica : 0 .. CORRECT - 1);
        if
        :: applied_count[replica] >= result || MUTANT == NO_CONFIRMATION ->
          assert(result >= decided_at_start && result <= decided_count)
        :: else
        fi
      fi;
      replica = 0; lie = 0; result = 0
    }
  od
}
