#!/bin/sh
# solver.sh INFLOW LOG SOLVER...: a script that treats its inputs as its own, and notes what it saw.
inflow=$1 log=$2
shift 2
echo "$inflow" >>inputs/inflow.txt
sleep 0.2
echo "$QUORRA_RUN $QUORRA_ATTEMPT $(cat model.txt inputs/inflow.txt | tr '\n' ' ')" >>"$log"
echo "$inflow" >"results/$QUORRA_RUN-$QUORRA_ATTEMPT"
INFLOW=$(tail -n 1 inputs/inflow.txt) exec "$@"
