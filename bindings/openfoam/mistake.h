#pragma once

#include <stdexcept>

namespace Foam::functionObjects::quorraDetail {

// A mistake in controlDict, or in how the case is run.
struct Mistake : std::runtime_error {
  using std::runtime_error::runtime_error;
};

}  // namespace Foam::functionObjects::quorraDetail
