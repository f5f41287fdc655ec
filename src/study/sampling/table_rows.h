// The values of a table, as text. See journal/large-tables.md.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <iterator>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace quorra::study {

// Goes through whatever `Items` gives by index.
template <class Items>
struct IndexIterator {
  using value_type = typename Items::value_type;
  using reference = value_type;
  using pointer = void;
  using difference_type = std::ptrdiff_t;
  using iterator_category = std::forward_iterator_tag;

  value_type operator*() const { return (*items)[index]; }
  IndexIterator& operator++() { return ++index, *this; }
  IndexIterator operator++(int) { return {items, index++}; }
  bool operator==(const IndexIterator& other) const { return index == other.index; }

  const Items* items = nullptr;
  size_t index = 0;
};

// A view of one row. Each value is followed by a zero byte, so its data() is a C string.
class TableRow {
 public:
  using value_type = std::string_view;
  using const_iterator = IndexIterator<TableRow>;

  TableRow(const char* text, const uint32_t* starts, size_t width)
      : text_(text), starts_(starts), width_(width) {}

  size_t size() const { return width_; }
  std::string_view operator[](size_t column) const {
    return {text_ + starts_[column], starts_[column + 1] - starts_[column] - 1};
  }
  std::string_view back() const { return (*this)[width_ - 1]; }
  const_iterator begin() const { return {this, 0}; }
  const_iterator end() const { return {this, width_}; }
  bool operator==(const TableRow& other) const { return std::ranges::equal(*this, other); }
  bool operator<(const TableRow& other) const {
    return std::ranges::lexicographical_compare(*this, other);
  }

 private:
  const char* text_;
  const uint32_t* starts_;
  size_t width_;
};

// Rows of one width, in one block of memory that all copies share, so a copy costs nothing.
// Views last as long as any copy does, or until a row is added. Copies may go to other threads.
class TableRows {
 public:
  using value_type = TableRow;
  using const_iterator = IndexIterator<TableRows>;

  size_t size() const { return count_; }
  bool empty() const { return count_ == 0; }
  TableRow operator[](size_t row) const {
    return {block_->text.data(), &block_->starts[row * width_], width_};
  }
  TableRow at(size_t row) const;  // throws std::out_of_range
  TableRow back() const { return (*this)[count_ - 1]; }
  const_iterator begin() const { return {this, 0}; }
  const_iterator end() const { return {this, count_}; }
  bool operator==(const TableRows& other) const;

  // Only the first `count` rows, or all if there are no more.
  TableRows first(size_t count) const;

  // A row is made by add() for each of its values and then end_row(), and is as wide as the first.
  // These throw UserError if the table would have more than 4 GB of text.
  void add(std::string_view value);
  void end_row();
  void push_back(const auto& values) {
    for (const auto& value : values) add(value);
    end_row();
  }
  void reserve(size_t bytes, size_t values);

 private:
  struct Block {
    std::string text;
    std::vector<uint32_t> starts = {0};  // of each value, and of the next
    size_t rows = 0;
  };
  Block& own_block();

  std::shared_ptr<Block> block_;
  size_t count_ = 0, width_ = 0;
};

}  // namespace quorra::study
