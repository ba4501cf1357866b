//! Acknowledged data survives crashes, power losses and damaged sectors.
