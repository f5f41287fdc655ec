#include "study/sampling/table_rows.h"

#include <stdexcept>

#include "platform/base/errors.h"

namespace quorra::study {

TableRow TableRows::at(size_t row) const {
  if (row >= count_) throw std::out_of_range("the table has no such row");
  return (*this)[row];
}

bool TableRows::operator==(const TableRows& other) const {
  return count_ == other.count_ && (block_ == other.block_ || std::ranges::equal(*this, other));
}

TableRows TableRows::first(size_t count) const {
  TableRows rows = *this;
  rows.count_ = std::min(count, count_);
  return rows;
}

TableRows::Block& TableRows::own_block() {
  if (!block_) block_ = std::make_shared<Block>();
  if (block_.use_count() > 1) block_ = std::make_shared<Block>(*block_);
  if (block_->rows > count_) {
    block_->starts.resize(count_ * width_ + 1);
    block_->text.resize(block_->starts.back());
    block_->rows = count_;
  }
  return *block_;
}

void TableRows::add(std::string_view value) {
  Block& block = own_block();
  if (block.text.size() + value.size() >= UINT32_MAX) {
    throw UserError(
        "the runs' parameters take more than 4 GB as text, which is more than a study can hold.\n"
        "  Ask for fewer runs, or let the solver look up its row by {run}.");
  }
  block.text.append(value).push_back('\0');
  block.starts.push_back(static_cast<uint32_t>(block.text.size()));
}

void TableRows::end_row() {
  Block& block = own_block();
  if (count_ == 0) width_ = block.starts.size() - 1;
  block.rows = ++count_;
  QUORRA_CHECK(block.starts.size() == count_ * width_ + 1);
}

void TableRows::reserve(size_t bytes, size_t values) {
  Block& block = own_block();
  block.text.reserve(bytes);
  block.starts.reserve(values + 1);
}

}  // namespace quorra::study
