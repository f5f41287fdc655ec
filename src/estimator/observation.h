#pragma once

namespace quorra::estimator {

// What a series learns from one value. The log always holds its code. It holds the key too only if
// the value escapes, which means that the code is not enough, as for a new extreme.
template <class Key>
struct Observation {
  int code;  // how many of the series' markers are below the value
  bool escapes;
  Key key;
};

}  // namespace quorra::estimator
