# Planning a study with binned fields

## The problem

The plan, the start, the pacer, the epochs' cap and the API each asked which estimator the study had. That worked while one estimator
served every field, and its size followed from the run count. A binned field breaks both rules. It can stand beside any estimator,
and the data decides its size.

## Costs and guarantees by field

`study/field_costs.h` gives one field's costs, and `study/guarantee.h` its promise. The formulas for the older estimators moved behind them unchanged.
`quorra plan --json` was compared before and after for twelve studies: three estimators, with scenarios, moments and kept values.

## Which figure to use

For a range of *B* bins and *n* runs, a histogram takes up to about *B*/32 + (*B*/8)(1 + log₂(32*n*/*B*)) bytes. That is 674 for 10 m at 1 cm and 4,000 runs.
In the prototype, a real flood's wet cells took a fifth of that, and a dry cell took nothing. No one figure suits every decision.

| Decision | Figure | Why not another |
|---|---|---|
| What `quorra plan` prints | The upper estimate, with its assumptions | A typical figure would fill the disk of whoever has noisy data. |
| Whether to refuse a study for its disk | Nothing for binned fields, and a warning by the upper estimate | The upper estimate for Lockgate is 650 GB a copy, and the prototype's valley suggests 75 GB. A study that fits would be refused. |
| How long the logs may grow | A fifth of the upper estimate | By the upper estimate, a roomy disk would get the shortest logs, and count 32 runs at a time for 256. A rank shortens its logs anyway when its disk runs short. |
| A rank's least memory | One run of the worst size, and 100 MB for each count or read | Staging must be able to finish one run, whatever its values. |

Refusing a study until it gives `expected_range` was also considered. The range changes no answer, so the plan guesses 1,000 errors and says so.

The pacer's 20 ns a value was not measured in a study's first runs. It is half of the default estimator's figure, because those runs are only logged.

## Judging the error

A binned field's rank error reaches 99 points where a cell varies by less than the error, and nothing is wrong there. So `/v1/accuracy` gives no ranks for it.
It compares the sample's estimates with their exact percentiles, in value. The other series cannot add to that, so they are not read.
