# Correlated inputs got wrong shares with tight margins, and no warning

**How it showed.** A table of 200 runs had two columns with a correlation of 0.4, and the value was their sum. Each share was 0.50 ± 0.03, for a first-order index of 0.70
and a total one of 0.30. An unused input that followed an unlisted column got 0.96 ± 0.05.

**Found by.** The independent review of 0.3.0, in its review of the statistics.

**Cause.** The one test of dependence summed 36 squared correlations, among which a plain one was lost. It saw only listed inputs, and the margin ignored whatever it let pass.

**Fix.** The ranks' own correlation is tested too, and each input from a table is tested against the unlisted columns. What passes is added to the margin.
For listed columns that is how far the share is from what the input explains alone, and from what it explains beyond the others. That was not enough: it held in 50 to 90% of the trials,
because the rows that pass are those that show less than their law's correlation. With an allowance for that chance, it held in at least 94%.

**Cost.** Inputs from a table have wider margins even if they are independent, which Quorra cannot know. A question to the ranks has a few more numbers for each input.

**Test.** `Sensitivity.MarginsHoldForWhateverCorrelationGetsNoWarning`, `Sensitivity.WarnsOfAPlainCorrelationEvenWithAColumnThatIsNotListed`,
`test_shares_hold_or_warn_if_inputs_are_correlated` and `test_an_input_that_follows_a_column_that_is_not_listed_gets_a_warning`.
