#pragma once

namespace quorra::estimator {

// What a series learns from one value. The log holds the code, and the key only if it escapes.
template <class Key>
struct Observation {
  int code;  // how many of the series' markers are below the value
  bool escapes;
  Key key;
};

}  // namespace quorra::estimator
