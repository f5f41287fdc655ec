// The two things that nodes share through the study's directory.
#pragma once

#include <algorithm>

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
  void raise(uint64_t published) override {
    index = std::max(index.value_or(0), std::min(published, ceiling));
  }

  std::optional<uint64_t> index = 0;
  uint64_t ceiling = UINT64_MAX;  // it falls behind from here on
};

}  // namespace quorra::simulated
