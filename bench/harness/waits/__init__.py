"""The parts of bench/waits.py."""
