# What NumPy converts without a word

**The problem.** A solver that sent a masked array put 9.97e36, netCDF's fill value, into the maps:
`np.asarray` drops the mask and keeps what lies under it. Reading the binding for other conversions found
more that change an answer: masks inside lists, masked ids, fill values and packed integers that xarray
has not decoded, an unsigned id of -1 that wraps round to a ghost cell, integers beyond 2^53, a transposed
array of the right size, and steps and run ids that `ctypes` wraps. Complex values and fractional ids were
refused already.

**The rule.** An array arrives as it was meant, or is refused. The type alone cannot decide that, because
netCDF4 returns a masked array even when nothing is masked, and ghost cells may well be masked. So only a
masked value of a real cell is refused. A plain array of floats is not scanned at all.

**How the other ranks hear of it.** Three ways were considered.

- Replace masked values by NaN, which the library refuses on every rank. But the launcher would then
  record that the solver had diverged.
- Abandon the attempt. The reason is then right, but the other ranks get another error than the one at
  fault, against the promise that all get the same.
- Add a call, `quorra_refuse_send`, that takes the place of the send in the ranks' agreement. It is five
  lines, and keeps both the reason and the promise. This was chosen.

## What the checks cost

They made a `send` of 1,000 doubles take 34 µs, where it had taken 23. A plain array of floats that is flat, or shaped like the ids, has
nothing for them to find, so it now skips them, and takes 23 µs again. Each figure is the middle of five runs' medians over 2,000
sends, taken in turn on a machine with a load average of about 25.
