// A list of prices, from which the lowest or the highest is taken again and again.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "estimator/stated/markers.h"

namespace quorra::estimator::stated {

// Each entry is a float that is not negative, whose lowest bits give way to its index. They then
// compare as integers, and every call works on whole blocks, without a branch that depends on them.
class Prices {
 public:
  struct Found {
    int index;
    float price;
  };

  void reset(int count) {
    count_ = count;
    index_mask_ = (1 << std::bit_width(unsigned(count) | (kBlock - 1))) - 1;
    if (entries_.size() < size_t(count) + kBlock) entries_.resize(2 * count + kBlock);
  }

  // Entries beyond the count get the price `neutral`.
  void set_block(int first, const float* prices, float neutral) {
    int32_t* __restrict const entries = &entries_[first];
    for (int i = 0, count = count_, mask = index_mask_; i < kBlock; ++i) {
      const float price = first + i < count ? std::max(prices[i], 0.f) : neutral;
      entries[i] = (std::bit_cast<int32_t>(price) & ~mask & INT32_MAX) | (first + i);
    }
  }

  // At most three entries, of which some may lie outside the list. They lose their index.
  void set(int first, int last, float price) {
    const int32_t entry = std::bit_cast<int32_t>(price);
    for (int block = std::max(first, 0) / kBlock * kBlock; block <= last && block < count_;
         block += kBlock) {
      int32_t* __restrict const entries = &entries_[block];
      for (int i = 0; i < kBlock; ++i) {
        entries[i] = (unsigned(block + i - first) <= unsigned(last - first) ? entry : 0) |
                     (unsigned(block + i - first) <= unsigned(last - first) ? 0 : entries[i]);
      }
    }
  }

  // The list is not empty.
  Found lowest() const {
    return find([](int32_t a, int32_t b) { return a < b ? a : b; });
  }
  Found highest() const {
    return find([](int32_t a, int32_t b) { return a > b ? a : b; });
  }

 private:
  Found find(auto better) const {
    int32_t best[kBlock];
    for (int i = 0; i < kBlock; ++i) best[i] = entries_[i];
    for (int first = kBlock; first < count_; first += kBlock) {
      for (int i = 0; i < kBlock; ++i) best[i] = better(best[i], entries_[first + i]);
    }
    int32_t found = best[0];
    for (int i = 0; i < kBlock; ++i) found = better(found, best[i]);
    return {found & index_mask_, std::bit_cast<float>(found & ~index_mask_)};
  }

  std::vector<int32_t> entries_;
  int count_ = 0, index_mask_ = 0;
};

}  // namespace quorra::estimator::stated
