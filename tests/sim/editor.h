#pragma once

#include "sim/simulated_study.h"

namespace quorra::simulated {

// Stands in for hosts that edit the study's definition, often from a revision that is out of date,
// and with drafts that overlap or are cut short. It holds each ledger that it is shown to this:
// a revision is for good, is whole, and was made from the one before it.
class Editor {
 public:
  explicit Editor(SimulatedStudy& study) : study_(study) {}

  void edit();
  void look() { submit({}); }

 private:
  void submit(const std::vector<protocol::Operation>& operations);
  void check(const protocol::LedgerState& ledger, uint32_t floor);

  SimulatedStudy& study_;
  std::map<uint32_t, protocol::Revision> shown_ = {{0, {}}};
  std::optional<protocol::Settings> settings_;
  std::map<std::string, uint32_t> proposed_;  // by its bytes, the revision that each edits
  std::vector<protocol::Operation> held_back_;
};

}  // namespace quorra::simulated
