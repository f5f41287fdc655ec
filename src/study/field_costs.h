// What a field is expected to cost. Whatever sizes or paces a study asks this, and never which
// estimator the field has. See journal/planning-binned-fields.md.
#pragma once

#include <memory>

#include "study/study.h"

namespace quorra::study {

// Some of a field's steps, whose states are replaced at the same run count.
struct Round {
  uint32_t runs_until = 0;
  double bytes = 0;
};

// Figures are bytes for all of the field's cells, steps and scenarios, in one copy. `runs` is the
// study's count. Not thread-safe.
class FieldCosts {
 public:
  virtual ~FieldCosts() = default;

  // What primaries keep in memory, at its largest. Checkpoints hold it too.
  virtual double resident(uint32_t runs) const = 0;
  // The part of that which is markers of a stated error, and what retries may add to those.
  virtual double markers(uint32_t /*runs*/) const { return 0; }
  virtual double overflow(uint32_t /*runs*/) const { return 0; }
  // The part of resident() and of each run's records that moments and sensitivity take.
  virtual double resident_moments() const { return 0; }
  virtual double logged_moments() const { return 0; }
  // What checkpoints hold beyond resident(). The data decides it, so this is an upper estimate.
  virtual double only_on_disk(uint32_t /*runs*/) const { return 0; }
  // The most of that which must be in memory at once: one strip's summary at one step.
  virtual double largest_summary(uint32_t /*runs*/) const { return 0; }

  // One run, as the solver's library sends it and as a rank stages it.
  virtual double sent() const = 0;
  virtual double most_sent() const { return sent(); }  // whatever its values
  // The part of sent() that a record holds unchanged. It is an upper estimate too.
  virtual double logged_as_sent() const { return 0; }
  // The records of all the runs, without their kept values and logged_moments().
  virtual double logged(uint32_t runs) const = 0;

  // About what a rank spends on one value, with its share of the backups, in a study's first few
  // hundred runs.
  virtual double cpu_seconds_per_value() const = 0;

  virtual uint32_t max_runs() const = 0;
  // Of the largest section of a checkpoint or of a one-run record.
  virtual double section_bytes_per_cell(uint32_t runs) const = 0;
  // Adds the next rounds of so many shards, for a scenario that has counted so many runs. Returns
  // the size of those states.
  virtual double add_rounds(double /*shards*/, uint32_t /*counted*/, std::vector<Round>&) const {
    return 0;
  }

  // What these figures take for granted about the data, as a clause. Empty if nothing.
  virtual std::string assumption() const { return ""; }
};

// The share of a field's cells that an average run reaches: 1, unless runs attach footprints and
// the rest is dry.
double footprint_share(const Study& study, const Layout& layout, const Field& field);
// The share of a field's values that an average run does not leave dry.
double run_wet_share(const Study& study, const Layout& layout, const FieldSpec& field);
// What the first of those takes for granted, as a sentence. Empty if nothing.
std::string footprint_assumption(const Study& study, const Layout& layout);

// `layout` and `field`, which is one of its own, must outlive the result. Without `study`, the
// figures are for a field whose file gives no expected_range or wet_share.
std::unique_ptr<const FieldCosts> costs_of(const Layout& layout, const Field& field,
                                           const Study* study = nullptr);

}  // namespace quorra::study
