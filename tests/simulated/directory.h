// The two things that nodes share through the study's directory.
#pragma once

#include <algorithm>

#include "platform/base/errors.h"
#include "platform/env/high_water_mark.h"
#include "protocol/wire/leader_link.h"

namespace quorra::simulated {

struct SimulatedContacts final : Contacts {
  explicit SimulatedContacts(std::vector<Address> known = {}) : addresses(std::move(known)) {}
  std::vector<Address> coordinators() override { return addresses; }
  void learn(const std::vector<Address>& coordinators) override {
    for (const Address& address : coordinators) {
      if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
    }
  }

  std::vector<Address> addresses;
};

struct SimulatedHighWaterMark final : HighWaterMark {
  std::optional<uint64_t> read() override { return index; }
  Terms terms() override { return marked_terms; }
  void raise_to(uint64_t published, Terms terms) override {
    if (failing) throw UserError("cannot write witness/");
    index = std::max(index.value_or(0), std::min(published, ceiling));
    if (ceiling == UINT64_MAX) marked_terms.include(terms);
  }
  std::set<std::string> founders() override { return founding_ranks; }
  void add_founders(const std::set<std::string>& ranks) override {
    if (failing) throw UserError("cannot write witness/");
    founding_ranks.insert(ranks.begin(), ranks.end());
  }

  std::optional<uint64_t> index = 0;
  Terms marked_terms;
  uint64_t ceiling = UINT64_MAX;  // it falls behind from here on
  bool failing = false;
  std::set<std::string> founding_ranks;
};

}  // namespace quorra::simulated
