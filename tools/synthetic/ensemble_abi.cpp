// The generators as plain C, for tests/support/synthetic.py.
#include "synthetic/ensemble.h"

using quorra::synthetic::Ensemble;

#pragma GCC visibility push(default)
extern "C" {

// `values` is [run, id].
void synthetic_values(const Ensemble* ensemble, const uint32_t* runs, uint64_t run_count,
                      uint32_t field, uint32_t step, const uint64_t* ids, uint64_t id_count,
                      double* values) {
  for (uint64_t i = 0; i < run_count; ++i) {
    ensemble->generate(runs[i], field, step, {ids, id_count}, values + i * id_count);
  }
}

void synthetic_quantiles(const Ensemble* ensemble, double p, uint32_t step, const uint64_t* ids,
                         uint64_t id_count, double* values) {
  ensemble->quantiles(p, step, {ids, id_count}, values);
}

void synthetic_reach(const Ensemble* ensemble, uint32_t run, quorra::synthetic::Box* box) {
  *box = ensemble->reach(run);
}

uint64_t synthetic_default_columns(uint64_t cells) {
  return quorra::synthetic::default_columns(cells);
}
}
#pragma GCC visibility pop
