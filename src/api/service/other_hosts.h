#pragma once

#include <functional>

#include "protocol/ledger/entry.h"

namespace quorra::api {

// What the routes need of the study's file as the hosts have it between them, since this host may
// have missed an edit. Each is called off the loops, may block, and refuses by throwing UserError.
struct OtherHosts {
  // Before the study grows to `runs` along its table. Returns the rows that it is then to have,
  // which begin with those that it has now.
  std::function<protocol::Rows(const protocol::Rows& present, uint32_t runs)> before_extension;
  // What the file asks of the ledger, if its table has these rows.
  std::function<std::optional<protocol::Settings>(const protocol::Rows& present)> settings;
};

}  // namespace quorra::api
